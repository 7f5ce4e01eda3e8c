"""The report.html of a simulation, in Chromium."""

import unittest

from browser import Browser
from process_test_case import ProcessTestCase

SCENARIO = """
duration_s = 12
regions = [{ name = "london", relays = 1 }, { name = "virginia", relays = 1 }]
links = [{ between = ["london", "virginia"], delay_ms = 40 }]
calls = [{ name = "wired", count = 2, from = "london", to = "virginia", video_kbit_s = [300] },
         { name = "mobile", count = 2, from = "london", to = "virginia", audio_frame_ms = 60 }]
events = [{ at_s = 3, until_s = 6, action = "set_access", group = "mobile", loss_percent = 100 }]
expect = { "calls.admitted" = { min = 4 }, "groups.mobile.audio.on_time_percent" = { min = 99 } }
target = { "audio.on_time_percent" = { min = 99 } }
"""


class ReportPageTest(ProcessTestCase):
    def test_every_part_is_drawn_with_failed_bounds_first_and_fits_a_phone(self):
        (self.directory / "scenario.toml").write_text(SCENARIO)
        self.run_wovenline("simulate", "scenario.toml", "--out", ".", expected_status=1)
        browser = self.enterContext(Browser())
        browser.get((self.directory / "report.html").as_uri())
        self.assertRegex(browser.list_texts("#verdict")[0], "^FAILED")
        self.assertEqual(browser.list_texts("td[data-label=Result]"), ["failed", "missed", "met"])
        self.assertIn("london → virginia", browser.list_texts("td"))
        self.assertIn(">audio.bad_window_percent</td>", browser.page_source)
        for selector in ["path.used-link", "rect.fault-bar", "path.series"]:
            self.assertTrue(browser.list_texts(selector), selector)
        legends = dict(zip(browser.list_texts("h3:has(+ .legend)"), browser.list_texts(".legend")))
        self.assertIn("Load offered to the busiest links, Mbit/s", legends)
        self.assertIn("audio: 100%", legends["On time in group wired, %"])
        self.assertIn("audio: 0%", legends["On time in group mobile, %"])
        self.assertEqual(browser.list_unreadable_texts_on_phone(), [])
        self.assertEqual(browser.list_script_errors(), [])


if __name__ == "__main__":
    unittest.main()
