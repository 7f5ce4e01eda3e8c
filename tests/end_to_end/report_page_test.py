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

    def test_flows_faults_and_a_narrowly_failed_bound_are_shown_as_they_were(self):
        (self.directory / "scenario.toml").write_text("""
duration_s = 20
regions = [{ name = "a", relays = 1 }, { name = "b", relays = 1 }, { name = "c", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 40 }, { between = ["b", "c"], delay_ms = 30 }]
calls = [{ name = "long", count = 12, from = "a", to = "b", audio_frame_ms = 100 }]
events = [{ at_s = 3, action = "set_link", between = ["b", "c"], loss_percent = 15 },
          { at_s = 6, action = "set_link", between = ["b", "c"], loss_percent = 0 },
          { at_s = 12, until_s = 14, action = "partition", sides = [["c"], ["a", "b"]] },
          { at_s = 45, action = "kill", target = "a-0" }]
expect = { "calls.admitted" = { min = 12.00001 } }""")
        self.run_wovenline("simulate", "scenario.toml", "--out", ".", expected_status=1)
        browser = self.enterContext(Browser())
        browser.get((self.directory / "report.html").as_uri())
        shown = {"flows": browser.list_texts("td[data-label=Flows]"),
                 "bound": browser.list_texts("td[data-label=Bound]")[0].strip(),
                 "fault_count": len(browser.list_texts("rect.fault-bar"))}
        for time_s in (4, 8, 13):
            browser.execute_script("selectTime(arguments[0])", time_s)
            shown[time_s] = len(browser.list_texts("path.faulty-link"))
        self.assertEqual(shown, {"flows": ["12", "12"], "bound": "≥ 12.00001", "fault_count": 2, 4: 1, 8: 0, 13: 1})
        self.assertEqual(browser.execute_script("return formatNumber(99.9996)"), "99.9996")

    def test_drops_of_a_small_link_and_moves_are_charted_with_their_paths(self):
        (self.directory / "scenario.toml").write_text("""
duration_s = 8
regions = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "d" }, { name = "e" }, { name = "x" }]
link_defaults = { delay_ms = 10 }
links = [{ between = ["a", "b"] }, { between = ["b", "c"] }, { between = ["a", "c"] }, { between = ["c", "d"] },
         { between = ["d", "e"] }, { between = ["e", "x"] }]
calls = [{ name = "busy", count = 2, from = "a", to = "e", video_kbit_s = [800] },
         { name = "small", count = 1, from = "e", to = "x" }]
events = [{ at_s = 3, action = "cut_link", between = ["a", "c"] },
          { at_s = 2, until_s = 3, action = "set_link", between = ["e", "x"], capacity_mbit_s = 0.07 }]
expect = { "wire.max_queue_drop_percent" = { max = 0 } }""")
        self.run_wovenline("simulate", "scenario.toml", "--out", ".", expected_status=1)
        browser = self.enterContext(Browser())
        browser.get((self.directory / "report.html").as_uri())

        def read_legend(title, time_s):
            browser.execute_script("selectTime(arguments[0])", time_s)
            return dict(zip(browser.list_texts("h3:has(+ .legend)"), browser.list_texts(".legend")))[title]

        self.assertNotIn("e → x", read_legend("Load offered to the busiest links, Mbit/s", 2.5))
        self.assertRegex(read_legend("Dropped by the caps of the worst links, %", 2.5), "e → x: [1-9]")
        self.assertIn("a → b → c → d → e: 0 ", read_legend("Moves, by the new path, per 0.5 s", 1))
        self.assertIn("a → b → c → d → e: 2 ", read_legend("Moves, by the new path, per 0.5 s", 3.2))


if __name__ == "__main__":
    unittest.main()
