"""Tests the layering check and the package installer on files and commands of their own."""

import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[2] / "scripts"


class ScriptsTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def write_files(self, files):
        for name, text in files.items():
            path = self.directory / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text)
            path.chmod(0o755)

    def check_layers(self):
        return subprocess.run([SCRIPT_DIRECTORY / "check_layers.py", self.directory], capture_output=True, text=True)

    def test_layering_check_fails_without_source_files(self):
        self.assertIn("holds no source file", self.check_layers().stderr)

    def test_layering_check_names_each_broken_rule(self):
        self.write_files({"relay/allowed.h": '#include "routing/router.h"\nstruct Route {\n};\n'})
        self.assertEqual(self.check_layers().returncode, 0)
        self.write_files({
            "relay/roles.h": '#include "client/client.h"\n',
            "link/driver.cc": "#include <sys/socket.h>\nauto now = std::chrono::steady_clock::now();\n",
            "sdk/library.cc": "#include <absl/strings/str_cat.h>\n",
            "wire/route.h": "struct Route {\n};\n",
            "common/driver.hpp": "#include <poll.h>\n",
            "routing/indirect.cc": '#include "link/../relay/relay.h"\n',
            "net/unlisted.cc": "#include <curl/curl.h>\n",
            "extra/unknown.h": "",
        })
        result = self.check_layers()
        self.assertEqual(result.returncode, 1)
        for expected_text in ["roles.h:1: relay may not include client", "driver.cc:1: link has no sockets",
                              "driver.cc:2: link may not read a clock", "library.cc:1: sdk is part of the SDK",
                              "Route is also defined", "extra is not a layer", "driver.hpp:1: common has no sockets",
                              "indirect.cc:1: link/../relay/relay.h is not relative", "unlisted.cc:1: net is part"]:
            self.assertIn(expected_text, result.stderr)

    def test_installer_requests_only_missing_packages_of_the_given_sections(self):
        self.write_files({
            "packages.txt": "# comment\n[ci]\nlinter\n[test]\nframework\n\n[build]\npresent\nfast:amd64\nother:arm64\n",
            "bin/dpkg": "#!/bin/sh\necho amd64\n",
            "bin/dpkg-query": '#!/bin/sh\n[ "$3" = present ] && printf installed\n',
            "bin/apt-get": '#!/bin/sh\necho "apt-get $*"\n',
            "bin/sudo": '#!/bin/sh\nexec "$@"\n',
        })
        script = shutil.copy(SCRIPT_DIRECTORY / "install_packages.sh", self.directory)
        environment = dict(os.environ, PATH=f"{self.directory / 'bin'}:{os.environ['PATH']}")
        output = subprocess.check_output([script, "test"], env=environment, text=True)
        self.assertTrue(output.endswith("install --yes --no-install-recommends framework fast:amd64\n"), output)

        self.write_files({"packages.txt": "[build]\npresent\n"})
        self.assertEqual(subprocess.check_output([script], env=environment, text=True), "")


if __name__ == "__main__":
    unittest.main()
