/*
 * The rules that keep an election from counting a member whose machine was reverted with its shared
 * memory, and the witnesses that carry their evidence across the restart of a data node.
 * spec/reverted-members.md lists the parameters, the property and the simplifications.
 *
 * Member A always runs and may lag. B is reverted once. C holds the lost records, and is missing.
 */

#define B 0
#define C 1
#define MAX(first, second) ((first) > (second) -> (first) : (second))

typedef Member {
  bool is_running = true;
  bool has_leader = true; /* LogStatus::leader_epoch is not 0. */
  bool is_damaged;
  bool has_followed_recovery; /* It stands for LogStatus::last_recovery_time. */
  byte length;            /* It stands for the synced journal sequence too. */
  byte clock              /* The elapsed-time clock, in ticks. */
};

typedef Copy {
  bool is_running = true;
  bool is_cut_off[2];
  bool is_observed[2];
  byte applied_length;
  byte sync_mark;      /* Of B. */
  bool is_mark_after_recovery;
  byte unobserved_end; /* Of C. */
  /* The witness also keeps sync_mark and is_mark_after_recovery. */
  byte earlier_commit;
  /* Only the property reads these. A lost witness clears them. */
  byte seen_commit;
  byte seen_length     /* Of B. */
};

Member members[2];
Member image;
Copy copies[COPIES];
#ifdef SHARED_MACHINE
Copy copy_image; /* The first copy runs on the machine of B, and is stopped in its image. */
#endif
byte length_of_a;
byte committed_length;
byte now;
byte fault_count;
bool has_image;
bool is_reverted;
bool has_resumed; /* The reverted process has run on. */
bool has_recovery;
bool is_loss_accepted; /* The forced recovery has followed the revert. */
hidden byte c;
hidden byte m;
hidden byte adopted_length;
hidden byte known_commit;
hidden byte is_covered;

#define IS_CONNECTED(copy, member) \
  (copies[copy].is_running && members[member].is_running && !copies[copy].is_cut_off[member])
#define IS_CLOCK_BEHIND (members[B].clock != now)

/* Only a process that a leader has sent the shard's time can show that it has missed some. */
#ifdef BUG_IGNORE_MISSED_TIME
#define HAS_MISSED_TIME false
#else
#define HAS_MISSED_TIME (IS_CLOCK_BEHIND && members[B].has_leader)
#endif

#ifdef BUG_TRUST_UNOBSERVED_RESTART
#define LOOKS_RESTARTED HAS_MISSED_TIME
#else
#define LOOKS_RESTARTED (!members[B].has_leader || HAS_MISSED_TIME)
#endif

#ifdef BUG_DAMAGE_RECOVERED_LOG
#define MARK_PRECEDES_RECOVERY false
#else
#define MARK_PRECEDES_RECOVERY (members[B].has_followed_recovery && !copies[c].is_mark_after_recovery)
#endif

/* Every running copy exchanges a Watch, a status and a clock reading with what it reaches. */
inline exchange_watches() {
  for (c : 0 .. COPIES - 1) {
    if
    :: IS_CONNECTED(c, B) ->
#ifndef BUG_IGNORE_SYNC_MARK
      members[B].is_damaged = members[B].is_damaged ||
                              (copies[c].sync_mark > members[B].length && !MARK_PRECEDES_RECOVERY);
#endif
      assert(!is_loss_accepted || !members[B].is_damaged);
      if
      :: copies[c].sync_mark < members[B].length || MARK_PRECEDES_RECOVERY ->
#ifndef BUG_OMIT_RECOVERY_FROM_SYNC_MARK
        copies[c].is_mark_after_recovery = members[B].has_followed_recovery;
#endif
        copies[c].sync_mark = members[B].length
      :: else
      fi;
      copies[c].seen_length = MAX(copies[c].seen_length, members[B].length)
    :: else
    fi;
#ifndef BUG_IGNORE_UNOBSERVED_RECORDS
    if
    :: IS_CONNECTED(c, C) && !copies[c].is_observed[B] &&
       (!IS_CONNECTED(c, B) || !members[B].has_leader || HAS_MISSED_TIME) ->
      copies[c].unobserved_end = members[C].length
    :: else
    fi;
#endif
    for (m : B .. C) {
      if
      :: IS_CONNECTED(c, m) && members[m].has_leader && (m == C || !HAS_MISSED_TIME) ->
        copies[c].is_observed[m] = true
      :: else
      fi
    }
  }
  skip /* A d_step cannot end with a loop. */
}

inline copy_member(destination, source) {
  destination.is_running = source.is_running;
  destination.has_leader = source.has_leader;
  destination.has_followed_recovery = source.has_followed_recovery;
  destination.length = source.length;
  destination.clock = source.clock
}

inline copy_witness(destination, source) {
  destination.sync_mark = source.sync_mark;
  destination.is_mark_after_recovery = source.is_mark_after_recovery;
  destination.earlier_commit = source.earlier_commit;
  destination.seen_commit = source.seen_commit;
  destination.seen_length = source.seen_length
}

#ifdef SHARED_MACHINE
#define IS_SHARING_COPY_STOPPED !copies[0].is_running
#define COPY_WITNESS(destination, source) copy_witness(destination, source)
#else
#define IS_SHARING_COPY_STOPPED true
#define COPY_WITNESS(destination, source) skip
#endif

inline store_record(member) {
  members[member].length = committed_length;
  members[member].has_leader = true
}

/* A leader that the model leaves out commits a record on B and C. A copy that reaches C applies it,
 * and one that reaches only B gets no more than the sync mark. */
inline commit_record() {
  !is_reverted && committed_length < RECORDS && members[B].is_running && members[C].is_running ->
  committed_length++;
  store_record(B);
  store_record(C);
  for (c : 0 .. COPIES - 1) {
    if
    :: IS_CONNECTED(c, C) ->
      copies[c].applied_length = committed_length;
      copies[c].seen_commit = committed_length
    :: else
    fi
  }
}

inline revert_member(advances_clock, resumes_process) {
  has_image && !is_reverted && (image.is_running || !resumes_process) && IS_SHARING_COPY_STOPPED ->
  COPY_WITNESS(copies[0], copy_image);
  is_reverted = true;
  now++; /* A revert takes at least one tick. */
  has_resumed = resumes_process;
  copy_member(members[B], image);
  members[B].is_running = resumes_process;
  members[B].clock = (advances_clock -> now : image.clock)
}

/* Before the revert it loses nothing, and after it the operator accepts the loss. */
inline force_recovery() {
  !has_recovery && members[B].is_running -> has_recovery = true;
  is_loss_accepted = is_reverted;
  members[B].has_followed_recovery = true;
  members[B].is_damaged = false
}

inline stop_copy(copy, keeps_witness) {
  fault_count < FAULTS && copy.is_running -> fault_count++;
  copy.is_running = false;
  copy.earlier_commit = MAX(copy.earlier_commit, copy.applied_length);
#ifdef BUG_FORGET_WITNESSED_SYNC_MARK
  copy.sync_mark = 0;
#endif
#ifdef BUG_FORGET_WITNESSED_COMMIT
  copy.earlier_commit = 0;
#endif
  copy.applied_length = 0;
  copy.unobserved_end = 0;
#ifndef BUG_RESUME_WITNESSED_OBSERVATION
  copy.is_observed[B] = false;
#endif
  copy.is_observed[C] = false;
  if
  :: !keeps_witness ->
    copy.is_observed[B] = false;
    copy.earlier_commit = 0;
    copy.sync_mark = 0;
    copy.is_mark_after_recovery = false;
    copy.seen_commit = 0;
    copy.seen_length = 0
  :: else
  fi
}

/* The promises come from A and B. The status of C is known if it is connected but slow. */
inline check_election(candidate) {
  is_reverted && !is_loss_accepted && IS_CONNECTED(candidate, B) && !members[B].is_damaged ->
  adopted_length = MAX(length_of_a, members[B].length);
  known_commit = copies[candidate].unobserved_end;
#ifndef BUG_ELECT_WITHOUT_SLOW_MEMBER
  known_commit = (IS_CONNECTED(candidate, C) -> MAX(known_commit, members[C].length) : known_commit);
#endif
  /* The guarantees cover a revert that a clock shows, and one that restarts the process. */
  is_covered = IS_CLOCK_BEHIND || IS_CONNECTED(candidate, C) || !has_resumed;
  for (c : 0 .. COPIES - 1) {
    if
    :: copies[c].is_running ->
#ifndef BUG_IGNORE_COMMIT_EVIDENCE
      known_commit = MAX(known_commit, copies[c].applied_length);
#endif
      known_commit = MAX(known_commit, copies[c].earlier_commit);
      /* They also cover one that contradicts what a reachable data node has ever seen. */
      is_covered = is_covered || copies[c].seen_commit > adopted_length ||
                   (IS_CONNECTED(c, B) && copies[c].seen_length > members[B].length)
    :: else
    fi
  }
#ifdef COVER_EVERY_REVERT
  is_covered = true;
#endif
  if
  :: known_commit <= adopted_length &&
     (!LOOKS_RESTARTED || copies[candidate].is_observed[B] || copies[candidate].is_observed[C]) ->
    assert(adopted_length == committed_length || !is_covered)
  :: else
  fi
}

active [COPIES] proctype data_node() {
  byte index = _pid;
end:
  do
  :: d_step { check_election(index) }
  :: d_step { stop_copy(copies[index], true) }
  :: d_step { stop_copy(copies[index], false) }
  :: d_step { !copies[index].is_running -> copies[index].is_running = true; exchange_watches() }
  od
}

active [2 * COPIES] proctype route() {
  byte index = (_pid - COPIES) / 2;
  byte member = (_pid - COPIES) % 2;
end:
  do
  :: d_step {
      fault_count < FAULTS && !copies[index].is_cut_off[member] -> fault_count++;
      copies[index].is_cut_off[member] = true;
#ifndef BUG_IGNORE_OBSERVATION_GAP
      copies[index].is_observed[member] = false;
#endif
      exchange_watches()
    }
  :: d_step {
      copies[index].is_cut_off[member] -> copies[index].is_cut_off[member] = false;
      exchange_watches()
    }
  od
}

active [2] proctype log_node() {
  byte member = _pid - 3 * COPIES;
end:
  do
  :: d_step {
      fault_count < FAULTS && members[member].is_running -> fault_count++;
      members[member].is_running = false;
      members[member].has_leader = false;
      exchange_watches()
    }
  :: d_step {
      !members[member].is_running -> members[member].is_running = true;
      members[member].has_leader = false;
      exchange_watches()
    }
  od
}

active proctype environment() {
  d_step { exchange_watches() }
end:
  do
  :: d_step { commit_record(); exchange_watches() }
  :: d_step { !is_reverted && length_of_a < committed_length -> length_of_a = committed_length }
  :: d_step {
      now < TICKS -> now++;
      members[B].clock++;
      exchange_watches()
    }
  :: d_step {
      !has_image && IS_SHARING_COPY_STOPPED -> has_image = true;
      copy_member(image, members[B]);
      COPY_WITNESS(copy_image, copies[0])
    }
  :: d_step { force_recovery(); exchange_watches() }
  :: d_step { revert_member(false, false); exchange_watches() }
  :: d_step { revert_member(true, false); exchange_watches() }
  :: d_step { revert_member(false, true); exchange_watches() }
  :: d_step { revert_member(true, true); exchange_watches() }
  od
}
