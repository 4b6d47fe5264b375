# PRESET is one of release, debug, asan and tsan.
PRESET ?= release
JOBS ?= $(shell nproc)
RUN := scripts/with-toolchain
BUILD := build/$(PRESET)
COMPILE := $(RUN) cmake --build $(BUILD) --parallel $(JOBS)
CTEST := $(RUN) ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure --no-tests=error \
  --output-junit $(abspath $(BUILD))/unit-tests.xml
# The simulator runs on one thread.
CTEST_FLAGS_tsan := --exclude-regex ^simulation
PYTEST := NYALA_BUILD=$(abspath $(BUILD)) $(RUN) pytest --numprocesses $$(( ($(JOBS) + 1) / 2 )) \
  --junit-xml $(BUILD)/process-tests.xml
# The components that decode input, and those whose tests start threads.
FAST_COMPONENTS_asan := common io raft wal replication exec storage protocol tablet
FAST_COMPONENTS_tsan := io exec storage
# The previous release is the parent of the commit that set the project's version.
PREVIOUS_COMMIT = $(shell git log -1 --format=%h -G'^project.nyala VERSION' -- CMakeLists.txt)~1
PREVIOUS_SOURCE = build/previous-$(shell git rev-parse --short $(PREVIOUS_COMMIT))
# The arguments of pytest for sql-test and gateway-test.
TESTS ?= tests/sql

.PHONY: configure build test fast-test unit-test component-test sql-test gateway-test \
  upgrade-test previous-release python-package sanitizer-test fast-sanitizer-test slowest-tests \
  demo lint format package clean

configure:
	$(RUN) cmake --preset $(PRESET) --log-level=WARNING

build: configure
	$(COMPILE)

unit-test: configure
	$(COMPILE) --target unit_tests
	$(CTEST) $(CTEST_FLAGS_$(PRESET))

# The model tests of storage take minutes when they are instrumented.
component-test: configure
	$(COMPILE) --target $(COMPONENTS:=_test)
	$(CTEST) --tests-regex "^($$(echo $(COMPONENTS) | tr ' ' '|'))\." \
	  --exclude-regex 'StoreModelTest|StoreAggregationTest'

test: build unit-test
	$(PYTEST)

fast-test: build unit-test
	$(PYTEST) -m fast

# Python cannot load an instrumented package, so these tests use that of the release build.
sql-test: configure
	$(COMPILE) --target nyala nyala_gateway
	$(MAKE) python-package PRESET=release
	NYALA_PYTHON_BUILD=$(abspath build/release) $(PYTEST) $(TESTS)

# Uses the other programs as they were last built.
gateway-test:
	$(COMPILE) --target nyala_gateway
	NYALA_BUILD=$(abspath $(BUILD)) $(RUN) pytest $(TESTS)

# PREVIOUS_BUILD names an existing build directory of the previous release.
upgrade-test: configure $(if $(PREVIOUS_BUILD),,previous-release)
	$(COMPILE) --target nyala nyala_gateway _native
	NYALA_PREVIOUS_BUILD=$(abspath $(or $(PREVIOUS_BUILD),$(PREVIOUS_SOURCE)/build/release)) \
	  NYALA_BUILD=$(abspath $(BUILD)) $(RUN) pytest --numprocesses 2 tests/upgrade

previous-release:
	mkdir -p $(PREVIOUS_SOURCE)
	git archive $(PREVIOUS_COMMIT) | tar --extract --directory $(PREVIOUS_SOURCE)
	$(RUN) cmake -S $(PREVIOUS_SOURCE) --preset release --log-level=WARNING
	$(RUN) env CCACHE_BASEDIR=$(abspath $(PREVIOUS_SOURCE)) cmake --build $(PREVIOUS_SOURCE)/build/release \
	  --parallel $(JOBS) --target nyala nyala_gateway _native

slowest-tests:
	$(RUN) python scripts/print_slowest_tests.py $(wildcard $(BUILD)/*-tests.xml)

python-package: configure
	$(COMPILE) --target _native

# The two unit test runs overlap, because each ends with a few long tests.
sanitizer-test: configure
	$(MAKE) --jobs=2 --output-sync=recurse unit-test-asan unit-test-tsan
	$(MAKE) sql-test PRESET=asan

fast-sanitizer-test: configure
	$(MAKE) --jobs=2 --output-sync=recurse component-test-asan component-test-tsan

unit-test-%:
	$(MAKE) unit-test PRESET=$*

component-test-%:
	$(MAKE) component-test PRESET=$* COMPONENTS='$(FAST_COMPONENTS_$*)'

demo: configure
	$(COMPILE) --target nyala nyala_gateway
	$(RUN) $(BUILD)/bin/nyala demo --dir build/demo

lint: build
	$(RUN) scripts/lint $(BUILD)

format:
	$(RUN) scripts/lint --fix

package: configure
	$(COMPILE) --target nyala nyala_gateway nyala_client_shared _native
	$(RUN) scripts/package $(BUILD)

clean:
	rm -rf build dist
