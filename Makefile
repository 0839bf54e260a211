JOBS ?= $(shell nproc)
FUZZ_SECONDS ?= 60
# OFF skips the training run and the second compilation, at the cost of a tenth of the speed.
PROFILE_GUIDED ?= ON
PYTHON := /usr/bin/python3
# ccache needs these for precompiled headers, and base_dir to share results between checkouts.
export CCACHE_SLOPPINESS := pch_defines,time_macros,include_file_ctime,include_file_mtime
export CCACHE_DEPEND := true
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := true
CMAKE_CONFIGURE := cmake -G Ninja -S . -DCMAKE_CXX_COMPILER_LAUNCHER=ccache --log-level=WARNING
# Tests of running clusters mostly wait, and two such runs share the machine.
PYTEST := $(PYTHON) -m pytest --durations 10 -n $(shell echo $$(( (5 * $(JOBS) + 15) / 16 )))
# A cluster needs more CPU time under a sanitizer.
SANITIZED_PYTEST := $(PYTHON) -m pytest --durations 10 -n $(shell echo $$(( ($(JOBS) + 3) / 4 )))
CTEST := scripts/run-on-spare-cores ctest -j $(shell echo $$(( ($(JOBS) + 1) / 2 ))) --output-on-failure
# Runs the targets that follow at the same time, and prints the output of each when it ends.
MAKE_CONCURRENTLY := $(MAKE) --no-print-directory --keep-going --output-sync=target \
  -j $(shell echo $$(( $(JOBS) < 8 ? 1 : 8 )))

.PHONY: all configure run package portable build-tests test test-bugs soak verify lint format fuzz clean \
  run-unit-tests run-cluster-tests run-regression-scripts build-sanitizers sanitize sanitize-units \
  sanitize-clusters sanitize-threads

all: configure
	cmake --build build -j $(JOBS) --target keelkv

configure:
	scripts/install-packages
	$(CMAKE_CONFIGURE) -B build -DKEELKV_PROFILE_GUIDED=$(PROFILE_GUIDED)

run: all
	build/keelkv local up --directory .local-cluster

package: all
	cpack --config build/CPackConfig.cmake -B build/package

portable: configure
	cmake --build build -j $(JOBS) --target keelkv_portable
	rm -rf build/portable
	cmake --install build --component portable --prefix $(CURDIR)/build/portable --strip

build-tests: configure
	scripts/install-test-packages
	scripts/build-previous-release
	cmake --build build -j $(JOBS)

test: build-tests
	$(MAKE_CONCURRENTLY) run-unit-tests run-cluster-tests run-regression-scripts

run-unit-tests:
	$(CTEST) --test-dir build --timeout 600

run-cluster-tests:
	$(PYTEST) -m "not soak" tests --ignore tests/regression

run-regression-scripts:
	$(PYTEST) -m "not soak" tests/regression

TRANSACTION_FAULT_TESTS := $(patsubst %,tests/fault/test_%.py,compression controller crashes drain \
  endpoint_history gray_failures log_node_storage lost_commits lost_disks mixed_faults move_slots \
  partitions resharding site_loss_progress unreachable_site)

soak: build-tests
	$(PYTHON) -m pytest -m soak tests
	$(PYTHON) -m pytest --transaction-clients -m "not soak" $(TRANSACTION_FAULT_TESTS)
	$(PYTHON) -m pytest --use-disk -m prefers_memory tests/fault
	$(PYTHON) -m pytest --use-disk -m "not soak" tests/integration tests/clients

# Each run enables a deliberate bug on real processes, and passes only if a checker reports it.
test-bugs: build-tests
	$(PYTEST) -m soak -k "catches or bug_" tests/fault tests/integration tests/differential

verify: test-bugs
	$(PYTEST) -m "not soak" tests/history tests/fault tests/clients/test_stock_clients.py \
	  tests/integration/test_bench_checks.py tests/integration/test_backup*.py tests/integration/server

lint: configure
	scripts/lint

format:
	scripts/lint --fix-format

# These tests of running clusters depend neither on resident memory nor on a release build's speed,
# and do not preload the clock shim, which conflicts with ASan.
SANITIZED_TESTS := tests/fault/test_slot_linearizability.py tests/fault/test_forwarding.py \
  tests/fault/test_compression.py::test_estimate_and_patterns_agree_with_the_memory_of_a_cluster \
  tests/fault/test_site_sessions.py::test_route_to_the_primarys_site_fails \
  tests/fault/test_local_reads.py::test_transactions_across_shards_cause_no_stale_read \
  tests/integration/test_budgets.py::test_silent_site_only_delays_a_reservation \
  tests/integration/test_budgets.py::test_large_pop_with_a_token_works_at_the_limit \
  tests/integration/test_live_migration.py::test_every_type_is_loaded_and_followed \
  tests/integration/test_migration_state.py::test_malformed_migration_commands_change_nothing \
  tests/integration/test_client_tracking.py tests/integration/test_connection_moves.py \
  tests/integration/server \
  -k "not within_max_memory and not within_the_memory_limit and not outlive_its_client_certificate"

# A node writes its reports to its own output, so they are collected in files.
MEMORY_REPORTS := $(CURDIR)/build/sanitize/reports
RACE_REPORTS := $(CURDIR)/build/threads/reports

build-sanitizers: build-tests
	$(CMAKE_CONFIGURE) -B build/sanitize -DKEELKV_SANITIZERS=address,undefined
	cmake --build build/sanitize -j $(JOBS)
	$(CMAKE_CONFIGURE) -B build/threads -DKEELKV_SANITIZERS=thread
	cmake --build build/threads -j $(JOBS) --target keelkv keelkv_instrumented slot_checker io_test

sanitize: sanitize-units sanitize-clusters sanitize-threads

sanitize-units: build-sanitizers
	$(CTEST) --test-dir build/sanitize --timeout 1200

sanitize-clusters: build-sanitizers
	rm -rf $(MEMORY_REPORTS) && mkdir $(MEMORY_REPORTS)
	KEELKV_BUILD_DIRECTORY=$(CURDIR)/build/sanitize ASAN_OPTIONS=log_path=$(MEMORY_REPORTS)/report \
	  $(SANITIZED_PYTEST) -m "not soak" $(SANITIZED_TESTS) \
	  tests/fault/test_compression.py::test_checked_history_with_every_value_compressed
	! grep -r -B 200 SUMMARY $(MEMORY_REPORTS)

sanitize-threads: build-sanitizers
	build/threads/io_test --gtest_brief=1 --gtest_filter='*ThreadPool*:*ThreadConfiner*'
	rm -rf $(RACE_REPORTS) && mkdir $(RACE_REPORTS)
	KEELKV_BUILD_DIRECTORY=$(CURDIR)/build/threads TSAN_OPTIONS=log_path=$(RACE_REPORTS)/report \
	  $(SANITIZED_PYTEST) -m "not soak" $(SANITIZED_TESTS) tests/integration/test_snapshots.py \
	  tests/fault/test_random_faults.py::test_random_faults_with_site_clients \
	  tests/fault/test_random_faults.py::test_random_faults_with_async_journal_writes \
	  tests/fault/test_resharding.py \
	  tests/fault/test_slow_requests.py::test_snapshot_and_resharding_finish_beside_constant_slow_scripts
	! grep -r . $(RACE_REPORTS)

FUZZERS := $(basename $(notdir $(wildcard tests/fuzz/*.cc)))

fuzz: configure
	scripts/apt-install clang-19 libclang-rt-19-dev
	$(CMAKE_CONFIGURE) -B build/fuzz -DCMAKE_CXX_COMPILER=clang++-19 -DKEELKV_BUILD_FUZZERS=ON \
	  -DKEELKV_SANITIZERS=address,undefined
	cmake --build build/fuzz -j $(JOBS) --target $(FUZZERS)
	cd build/fuzz && printf '%s\n' $(FUZZERS) | \
	  xargs -P $(JOBS) -I NAME sh -c 'mkdir -p NAME.corpus && ./NAME -max_total_time=$(FUZZ_SECONDS) NAME.corpus'

clean:
	rm -rf build
