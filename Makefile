# Entry points. Each first installs the Debian packages that it lacks. See docs/development.md.
BUILD_DIRECTORY ?= build
# A compiler process takes up to 1.5 GiB.
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemTotal/ { jobs = int($$2 / 1500000) + 1; print jobs < cores ? jobs : cores }' /proc/meminfo)
CMAKE_OPTIONS ?=

CONFIGURE = cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)
COMPILE = cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
LIST_EXPECTED_FAILURES = sed -nE '/^(EXPECTED FAILURE|UNEXPECTED PASS)/p' $(BUILD_DIRECTORY)/Testing/Temporary/LastTest.log

.PHONY: build package build-all test upgrade-test demo scorecard bench format clean

build:
	scripts/install_packages.sh
	$(CONFIGURE) $(if $(wildcard $(BUILD_DIRECTORY)/build.ninja),,-DWOVENLINE_TESTS=OFF)
	$(COMPILE) --target wovenline wovenline_shared wovenline_static

package: build
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake

build-all:
	scripts/install_packages.sh test
	$(CONFIGURE) -DWOVENLINE_TESTS=ON
	$(COMPILE)

# A process test runs a cluster in real time, so each gets eight cores.
test: build-all
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --no-tests=error -LE process --parallel $(JOBS)
	@$(LIST_EXPECTED_FAILURES)
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --no-tests=error -L process --parallel $$((($(JOBS) + 7) / 8))
	@$(LIST_EXPECTED_FAILURES)

# Builds the release of commit $(1), and runs the test $(2) on it.
define TEST_UPGRADE
mkdir -p $(BUILD_DIRECTORY)/release-$(1)
git archive $(1) | tar -x -C $(BUILD_DIRECTORY)/release-$(1)
$(MAKE) -C $(BUILD_DIRECTORY)/release-$(1) build BUILD_DIRECTORY=build
WOVENLINE_BUILD_DIRECTORY=$(BUILD_DIRECTORY) WOVENLINE_PREVIOUS_DIRECTORY=$(BUILD_DIRECTORY)/release-$(1) \
  PYTHONPATH=tests/support /usr/bin/python3 -B tests/upgrade/$(2)
endef

# From releases 0.3.0 and 0.2.1.
upgrade-test: build
	scripts/install_packages.sh test
	$(call TEST_UPGRADE,219f7c06,rolling_upgrade_test.py)
	$(call TEST_UPGRADE,cb43185,upgrade_test.py)

demo: build
	$(BUILD_DIRECTORY)/wovenline run scenarios/extra/demo.toml --out $(BUILD_DIRECTORY)/demo

# SCORECARD_OPTIONS="--first-seed N" repeats a run. See docs/scorecard.md.
scorecard: build
	python3 -B bench/scorecard/scorecard.py $(BUILD_DIRECTORY)/wovenline --out $(BUILD_DIRECTORY)/scorecard $(SCORECARD_OPTIONS)

# Each bench/*/run.sh takes the build directory, and writes its results into bench/ there.
bench: build-all
	scripts/install_packages.sh bench
	mkdir -p $(BUILD_DIRECTORY)/bench
	status=0; for script in bench/*/run.sh; do "$$script" $(BUILD_DIRECTORY) || status=1; done; exit $$status

format:
	git ls-files '*.h' '*.c' '*.cc' '*.hpp' ':!experiments/' | xargs clang-format -i

clean:
	rm -rf $(BUILD_DIRECTORY)
