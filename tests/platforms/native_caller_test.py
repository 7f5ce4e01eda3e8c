"""The SDK as it is built for this machine."""

import unittest

from call_test_case import NATIVE_CALLER, CallTestCase


class NativeCaller(CallTestCase):
    def test_messages_and_layer_choice_survive_a_relay_crash(self):
        self.check_whole_call([NATIVE_CALLER])

    def test_portable_back_end_replaces_a_defunct_socket(self):
        self.start_call([NATIVE_CALLER.parent.with_name("portable_test_caller")])
        first_index = self.caller.send_line("disable_first_socket")
        self.caller.wait_for_value("log", "replacing a UDP socket", first_index)
        self.wait_for_new_audio()
        self.caller.wait_for_path("transport=udp")
        self.check_tls_fallback()
        self.check_hang_up()


if __name__ == "__main__":
    unittest.main(buffer=True)
