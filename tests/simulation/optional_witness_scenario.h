// This file provides a fixture for the defenses against lost commits other than the witness.
#pragma once

#include "simulation/log_scenario.h"

namespace keelkv::simulation {

// A witness would hide the deliberate bugs of those defenses, so the runs of MutatedLogScenario
// have none. It also removes waits, so an instantiation with the prefix WithWitnesses repeats the
// correct run with them.
class OptionalWitnessScenario : public MutatedLogScenario {
 protected:
  OptionalWitnessScenario() {
    const std::string_view suite_name =
        testing::UnitTest::GetInstance()->current_test_suite()->name();
    has_witnesses_ = suite_name.starts_with("WithWitnesses/");
  }

  // A witness proves the revert. Without one, the member only fails to prove that it is current.
  log::MemberHealth get_health_after_revert() const {
    return has_witnesses_ ? log::MemberHealth::kDamaged : log::MemberHealth::kRecovering;
  }
};

}  // namespace keelkv::simulation
