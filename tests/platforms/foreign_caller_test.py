"""Usage: foreign_caller_test.py Aarch64|Armv7|Windows|Java

The calls of the CI stages of those names. It needs what those stages have built.
"""

import ctypes
import os
import subprocess
import time
import unittest
import wave
from pathlib import Path

from call_test_case import NATIVE_CALLER, CallTestCase
from process_test_case import BUILD_DIRECTORY, TIMEOUT_S

MAX_LIBRARY_SIZE = 1 << 20
CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000


def enter_network_namespace():
    user_id, group_id = os.getuid(), os.getgid()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET | (CLONE_NEWUSER if user_id else 0)) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    if user_id:
        for name, text in [("setgroups", "deny"), ("uid_map", f"0 {user_id} 1"), ("gid_map", f"0 {group_id} 1")]:
            Path("/proc/self", name).write_text(text)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class CrossBuildTests:
    """For a directory of scripts/cross_build_sdk.sh. A subclass gives platform, library and make_command."""

    def test_stripped_library_is_small(self):
        self.assertLess((BUILD_DIRECTORY / self.platform / "root/usr" / self.library).stat().st_size, MAX_LIBRARY_SIZE)

    def test_call(self):
        self.check_whole_call(self.make_command("test_caller"))

    def start_softphone(self, command, participant, duration_s):
        (self.directory / f"{participant}.ticket").write_text(self.tickets[participant])
        return self.start_process(
            *command, "--ticket-file", f"{participant}.ticket", "--bind", self.caller_ips[participant],
            "--audio-input", "in.wav", "--video-input", "in.yuv", "--width", "64", "--height", "48",
            "--video-kbit-s", "100", "--audio-output", f"{participant}.wav", "--duration-s", str(duration_s),
            stdout=subprocess.PIPE)

    def test_softphone(self):
        self.start_cluster()
        self.run_command("ffmpeg", "-nostdin", "-f", "lavfi", "-i", "sine=r=48000:d=1", "in.wav",
                         "-f", "lavfi", "-i", "testsrc2=s=64x48:r=30:d=1", "in.yuv")
        phones = [self.start_softphone(self.make_command("softphone"), 0, 8)]
        # An emulator can take seconds to start.
        self.wait_for_primary_relay()
        phones.append(self.start_softphone([BUILD_DIRECTORY / "softphone/softphone"], 1, 8))
        for participant, phone in enumerate(phones):
            output, _ = phone.communicate(timeout=TIMEOUT_S)
            print(output)
            self.assertEqual(phone.returncode, 0)
            self.assertGreater(float(dict(field.split("=") for field in output.split())["frames_per_second"]), 0)
            with wave.open(str(self.directory / f"{participant}.wav")) as audio:
                self.assertGreater(max(memoryview(audio.readframes(audio.getnframes())).cast("h")), 2000)


class QemuTests(CrossBuildTests):
    library = "lib/libwovenline.so"

    def make_command(self, program):
        directory = BUILD_DIRECTORY / self.platform
        library_path = f"/usr/{self.triplet}/lib:{directory}/root/usr/lib:{directory}/root/usr/lib/{self.triplet}"
        return [*self.emulator, "-L", f"/usr/{self.triplet}", "-E", f"LD_LIBRARY_PATH={library_path}",
                directory / "bin" / program]


class Aarch64(QemuTests, CallTestCase):
    platform = "aarch64"
    triplet = "aarch64-linux-gnu"
    # The default CPU has pointer authentication, which is slow to emulate.
    emulator = ["qemu-aarch64", "-cpu", "cortex-a53"]


class Armv7(QemuTests, CallTestCase):
    platform = "armv7"
    triplet = "arm-linux-gnueabihf"
    emulator = ["qemu-arm"]


class Windows(CrossBuildTests, CallTestCase):
    platform = "windows"
    library = "bin/libwovenline.dll"
    measured_regions = "a"

    @classmethod
    def setUpClass(cls):
        enter_network_namespace()
        directory = BUILD_DIRECTORY / cls.platform
        # The overrides keep Wine from downloading Mono and Gecko, and from starting a debugger after a crash.
        os.environ.update(WINEPREFIX=str(directory / "wine"), WINEPATH=f"Z:{directory}/root/usr/bin", WINEDEBUG="-all",
                          WINEDLLOVERRIDES="mscoree,mshtml,winedbg.exe,winemenubuilder.exe=")
        (directory / "wine").mkdir(exist_ok=True)
        # Wine's services would otherwise start with a caller, and keep its output open.
        cls.addClassCleanup(subprocess.run, ["wineserver", "--kill"])
        for command in [["wineserver", f"--persistent={TIMEOUT_S}"], ["wineboot", "--init"]]:
            subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True, timeout=600)

    def start_cluster(self):
        super().start_cluster()
        # Wine 8 binds a UDP socket to 0.0.0.0 in place of bind_ip, so the route must supply the source address.
        set_source = ["ip", "route", "replace", "local", "127.0.0.0/8", "dev", "lo", "src"]
        self.run_command(*set_source, self.caller_ips[0])
        self.addCleanup(self.run_command, *set_source, "127.0.0.1")

    def make_command(self, program):
        return ["wine", BUILD_DIRECTORY / self.platform / f"bin/{program}.exe"]


class Java(CallTestCase):
    def make_command(self, source_name, *options):
        directory = BUILD_DIRECTORY / "java/binding"
        return ["java", "-enableassertions", "-Xcheck:jni", *options, f"-Djava.library.path={directory}",
                "-classpath", directory / "wovenline.jar", Path(__file__).resolve().with_name(source_name)]

    def start_message_receiver(self, mode):
        self.start_cluster()
        command = self.make_command("MessageReceiver.java", "-Xmx48m", "-XX:+UseSerialGC")
        receiver = self.start_caller([*command, mode], 0)
        receiver.wait_for_value("ready", "")
        return self.start_caller([NATIVE_CALLER], 1), receiver

    def test_listener_without_on_message_refuses_messages(self):
        sender, _ = self.start_message_receiver("default_listener")
        sender.send_line("send_message", "text")
        self.assertEqual(sender.wait_for_value("result", ""), "1 1")

    def test_message_waits_while_the_heap_is_full(self):
        sender, receiver = self.start_message_receiver("full_heap")
        sender.send_line("send_message", "m" * 4000)
        sender.wait_for_value("status", "^(connected|degraded)")
        time.sleep(3)
        self.assertEqual(sender.list_values("result"), [])
        receiver.send_line("free")
        self.assertEqual(sender.wait_for_value("result", ""), "1 0")
        self.assertEqual(receiver.wait_for_value("message_size", ""), "4000")

    def test_call(self):
        self.check_whole_call(self.make_command("TestCaller.java"))
        self.assertEqual(self.caller.list_values("uncaught"), ["java.lang.RuntimeException: from a callback"])
        self.assertEqual([line for line in self.caller.lines if line[0].startswith("WARNING")], [])


if __name__ == "__main__":
    unittest.main()
