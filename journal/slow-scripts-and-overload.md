# Slow scripts escaped the overload refusals

**Found by** a model tester, who traced the failures of `test_busy_worker_refuses_many_clients_but_no_bulk_load[site]` in CI. On one core it failed 8 of 8 runs.

**Symptom.** 64 connections waited 12 s for their scripts, and none was refused.

**Cause.** A session that waited for another client's offloaded request did not count as delayed, so the worker never became overloaded.
And a script left the worker after 2 ms of elapsed time, so a preemption moved the test's scripts of 0.4 ms to the offload thread.

**Fix.** Such a session counts if it was already waiting or queued when the running request started. The limit of 2 ms now measures the thread's CPU time.

| Option | Objection |
|---|---|
| Count every session that waits for an offloaded request | One script of a second would refuse the requests of 32 ordinary clients, which wait for it today. |
| Read the CPU time at a script's first check | That is a system call for most scripts. It is read once 0.5 ms have elapsed, and again from 2 ms on. |

**Cost.** A script that runs for over 0.5 ms makes one system call. A preempted worker finishes its script before it serves other shards.

**Tests.** `OnlyCpuTimeMakesAnInlineScriptSlow` and `endpoint/slow_scripts_escape_overload_refusals`.
