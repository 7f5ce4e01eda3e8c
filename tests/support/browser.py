"""Headless Chromium, driven through WebDriver."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from process_test_case import wait_until

PHONE_WIDTH = 390
# Returns the text of each table that overflows its section, and of each label that is drawn under 9 pixels high.
FIND_UNREADABLE_ELEMENTS = """
const overflows = (element) => element.getBoundingClientRect().right > document.documentElement.clientWidth;
const getFontSize = (text) =>
  parseFloat(getComputedStyle(text).fontSize) * Math.hypot(text.getScreenCTM().a, text.getScreenCTM().b);
return [...[...document.querySelectorAll("td, section")].filter(overflows),
  ...[...document.querySelectorAll("svg text")].filter((text) => getFontSize(text) < 9)]
  .map((element) => element.textContent);
"""


class Browser(webdriver.Chrome):
    """A context manager that quits the browser."""

    def __init__(self, *arguments):
        options = webdriver.ChromeOptions()
        # Chromium refuses to start as root with its sandbox on.
        for argument in ["--headless", "--disable-gpu", "--disable-quic", "--disable-component-update",
                         "--no-proxy-server", "--disable-dev-shm-usage",
                         *(["--no-sandbox"] if os.geteuid() == 0 else []), *arguments]:
            options.add_argument(argument)
        options.ignore_local_proxy_environment_variables()
        super().__init__(service=Service(shutil.which("chromedriver")), options=options)
        self.set_viewport(1400)

    def set_viewport(self, width, height=900):
        self.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                             {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False})
        self.execute_async_script("requestAnimationFrame(() => requestAnimationFrame(arguments[0]))")

    def list_texts(self, selector):
        """Returns the text of each visible match, read in one step because a page may redraw itself."""
        return self.execute_script(
            "return [...document.querySelectorAll(arguments[0])].filter((element) => element.checkVisibility())"
            ".map((element) => element.innerText ?? element.textContent)", selector)

    def wait_for_text(self, selector, text):
        wait_until(lambda: text in "\n".join(self.list_texts(selector)), f"{text!r} in {selector}")

    def submit_text(self, element_id, text):
        element = self.find_element("id", element_id)
        element.clear()
        element.send_keys(text + "\n")

    def list_unreadable_texts_on_phone(self):
        self.set_viewport(PHONE_WIDTH)
        return self.execute_script(FIND_UNREADABLE_ELEMENTS)

    def list_script_errors(self):
        return [entry for entry in self.get_log("browser")
                if entry["level"] == "SEVERE" and entry["source"] != "network"]
