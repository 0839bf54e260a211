# CTest starts tests in the order of descending COST. A new build directory has no measured costs,
# so this file lists the slow tests that would start late, with their seconds under ASan.

# `name` omits the parameter value that follows the name of a parameterized test.
function(set_test_cost cost name)
  foreach(test IN LISTS simulation_test_TESTS backup_test_TESTS)
    if(test MATCHES "^${name}( |$)")
      set_tests_properties("${test}" PROPERTIES COST ${cost})
    endif()
  endforeach()
endfunction()

set_test_cost(150 BackupModelTest.ReportedTimesStayRestorable)
set_test_cost(150 BackupModelTest.ReportedTimesStayRestorableWithoutClusterIds)
set_test_cost(140 SlotFaults.KeysOfASlotAreLinearizableTogetherAndEveryRequestIsAnswered)
set_test_cost(115 ControlFaults.ChangesAndAuthorizationMatchTheModel)
set_test_cost(105 Resharding.CommandsWithoutKeysAgreeWithOneShard)
set_test_cost(75 ForwardingFaults.CountersWithoutTokensAreExact)
set_test_cost(75 GrayFailure.NoiseOnAllNodesMovesNothing)
set_test_cost(75 GrayFailure.NoiseMovesPrimariesIfTheUsualDelayIsIgnored)
set_test_cost(75 ShardFaults.RepliesAreLinearizableAndCopiesConverge)
set_test_cost(70 TransactionFaults\\..*)
set_test_cost(70 Deliberate/EndpointBugs.IsFound/bug_move_without_horizon)
set_test_cost(50 ReshardingBug.IsFound/bug_forget_readers_at_failover)
set_test_cost(40 Deliberate/ClockBugs.IsFoundThroughClientReplies/bug_expire_by_extrapolated_time)
set_test_cost(40 StatusExchangeScale.TrafficAndDetectionTimeAreBounded/402Nodes)
