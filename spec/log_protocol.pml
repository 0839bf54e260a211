/*
 * The log protocol of one shard: elections, appends, commits, leases and members that lose data.
 * spec/README.md lists the parameters, the properties and the simplifications.
 *
 * There are no channels. A step in which an acceptor handles a request can happen at any time after
 * the proposer was able to send it, any number of times, or never. The reply is stored at the
 * proposer, which acts on it in a later step. That covers delay, duplication, reordering and loss.
 */

#define MEMBERS 3
#define NONE 0

/* Member.generation and Member.incarnation in one number, ordered as by supersedes(). */
#define MEMBER(generation, incarnation) ((generation) * 8 + (incarnation))
#define INCARNATION(member) ((member) % 8)

#define IDLE 0
#define CANDIDATE 1
#define STARTING 2
#define SERVING 3
#define RAISED 4 /* Continues as a later epoch of the same proposer. */

#define DAMAGED 1
#define RECOVERING 2
#define VOTING 3

/* A record is identified by its index and its epoch. */
typedef Log {
  byte length;
  byte epochs[MAX_LENGTH]
};

typedef Acceptor {
  byte incarnation;
  byte promised_epoch;
  byte membership[MEMBERS];
  byte voting_member;
  bool is_damaged;
  bool has_lost_data;   /* Only for the fault model. */
  byte synced_length;   /* Below log.length only with BUG_ACKNOWLEDGE_BEFORE_SYNC. */
  byte lease_epoch;
  byte forgotten_lease; /* Still believed by its holder after the disk was wiped. */
  Log log
};

typedef Proposer {
  byte phase;
  byte previous_epoch; /* Not NONE if this epoch is a raise by that leader. */
  byte known[MEMBERS];
  byte proposed[MEMBERS];
  byte health[MEMBERS]; /* Of each promise, or NONE. */
  byte acknowledged[MEMBERS];
  byte commit_length;
  Log log
};

Acceptor acceptors[MEMBERS];
Proposer proposers[EPOCHS];
Log committed;
byte reboot_count;
byte data_loss_count;
hidden byte i;
hidden byte j;

#define A acceptors[a]
#define P proposers[epoch - 1]
#define PREVIOUS proposers[P.previous_epoch - 1]
#define LAST_EPOCH(log) (log.length == 0 -> 0 : log.epochs[log.length - 1])
#define COUNT_HEALTH(value) \
  ((P.health[0] == value) + (P.health[1] == value) + (P.health[2] == value))
#define COUNT_ACKNOWLEDGED(length) \
  ((P.acknowledged[0] >= length) + (P.acknowledged[1] >= length) + (P.acknowledged[2] >= length))
#define HAS_GRANT(a) (acceptors[a].lease_epoch == epoch || acceptors[a].forgotten_lease == epoch)
#define IS_NAMED (INCARNATION(P.proposed[a]) == A.incarnation)
#define IS_VOTING(member) \
  (!A.is_damaged && A.voting_member == member && INCARNATION(member) == A.incarnation)
#define IS_LEADER (P.phase >= STARTING)

#ifdef BUG_TRUST_REBOOTED_MEMBER
#define HAS_ELECTION_QUORUM (COUNT_HEALTH(VOTING) + COUNT_HEALTH(RECOVERING) >= 2)
#else
#define HAS_ELECTION_QUORUM \
  (COUNT_HEALTH(VOTING) >= 2 || (COUNT_HEALTH(NONE) == 0 && COUNT_HEALTH(DAMAGED) <= 1))
#endif

#ifdef BUG_COUNT_SUPERSEDED_INCARNATION
#define KNOWS_NEWER_MEMBER false
#else
#define KNOWS_NEWER_MEMBER \
  (A.membership[0] > P.known[0] || A.membership[1] > P.known[1] || A.membership[2] > P.known[2])
#endif

#ifdef BUG_COMMIT_ON_ONE_SITE
#define COMMIT_QUORUM 1
#else
#define COMMIT_QUORUM 2
#endif

#ifdef BUG_SKIP_LEASE_CHECK
#define HOLDS_LEASE true
#else
#define HOLDS_LEASE (HAS_GRANT(0) + HAS_GRANT(1) + HAS_GRANT(2) >= 2)
#endif

#ifdef BUG_SERVE_BEFORE_EPOCH_COMMIT
#define READ_LENGTH (P.phase == STARTING -> P.log.length - 1 : P.commit_length)
#define MAY_READ (P.phase == STARTING || P.phase == SERVING)
#elif defined(BUG_SKIP_DIRTY_CHECK)
#define READ_LENGTH P.log.length
#define MAY_READ (P.phase == SERVING)
#else
#define READ_LENGTH P.commit_length
#define MAY_READ (P.phase == SERVING)
#endif

inline copy_log(destination, source) {
  for (i : 0 .. MAX_LENGTH - 1) { destination.epochs[i] = source.epochs[i] }
  destination.length = source.length
}

inline truncate_log(records, new_length) {
  for (i : new_length .. MAX_LENGTH - 1) { records.epochs[i] = NONE }
  records.length = new_length
}

inline append_record(records, record_epoch) {
  records.epochs[records.length] = record_epoch;
  records.length++
}

inline record_promise() {
  A.promised_epoch = epoch;
  for (i : 0 .. MEMBERS - 1) { A.membership[i] = P.proposed[i] }
}

/* Election::plan, from the statuses of all members but `silent_index`. */
inline plan_election(silent_index) {
  for (i : 0 .. MEMBERS - 1) {
    for (j : 0 .. MEMBERS - 1) {
      if
      :: j != silent_index && acceptors[j].membership[i] > P.known[i] ->
        P.known[i] = acceptors[j].membership[i]
      :: else
      fi
    }
    if
    :: i != silent_index && acceptors[i].incarnation != INCARNATION(P.known[i]) ->
      P.proposed[i] = MEMBER(epoch, acceptors[i].incarnation)
    :: else -> P.proposed[i] = P.known[i]
    fi
  }
  P.phase = CANDIDATE
}

/* The epoch exceeds every generation that the reporting members name. */
#define IS_OLDER(a, i) (acceptors[a].membership[i] < MEMBER(epoch, 0))
#define MAY_REPORT(a) (IS_OLDER(a, 0) && IS_OLDER(a, 1) && IS_OLDER(a, 2))

active [EPOCHS] proctype proposer() {
  byte epoch = _pid + 1;
end:
  do
  :: d_step { P.phase == IDLE && MAY_REPORT(1) && MAY_REPORT(2) -> plan_election(0) }
  :: d_step { P.phase == IDLE && MAY_REPORT(0) && MAY_REPORT(2) -> plan_election(1) }
  :: d_step { P.phase == IDLE && MAY_REPORT(0) && MAY_REPORT(1) -> plan_election(2) }
  :: d_step {
      P.phase == IDLE && MAY_REPORT(0) && MAY_REPORT(1) && MAY_REPORT(2) -> plan_election(MEMBERS)
    }
#ifdef RAISES
  :: d_step { /* The last epoch can be a raise by the first one's leader. */
      epoch == EPOCHS && P.phase == IDLE && proposers[0].phase == SERVING -> P.previous_epoch = 1
    }
#endif
  :: d_step { /* Wins, and appends its epoch record to the adopted log. */
      P.phase == CANDIDATE && HAS_ELECTION_QUORUM && P.log.length < MAX_LENGTH &&
      (P.previous_epoch == NONE || PREVIOUS.log.length < MAX_LENGTH) ->
      if
      :: P.previous_epoch != NONE && LAST_EPOCH(P.log) <= P.previous_epoch ->
        copy_log(P.log, PREVIOUS.log)
      :: else
      fi;
      if
      :: P.previous_epoch != NONE -> PREVIOUS.phase = RAISED
      :: else
      fi;
      for (i : 0 .. MEMBERS - 1) {
        P.health[i] = NONE;
        P.known[i] = NONE
      }
      append_record(P.log, epoch);
      P.phase = STARTING
    }
  :: d_step { /* A client's write. */
      P.phase == SERVING && epoch <= WRITING_EPOCHS && P.log.length < MAX_LENGTH &&
      P.log.length == P.commit_length && (P.log.length < 2 || P.log.epochs[P.log.length - 2] != epoch) ->
      append_record(P.log, epoch)
    }
  :: d_step { /* Commits. The log ends with a record of this epoch. */
      (P.phase == STARTING || P.phase == SERVING) && P.commit_length < P.log.length &&
      COUNT_ACKNOWLEDGED(P.log.length) >= COMMIT_QUORUM ->
      P.commit_length = P.log.length;
      for (i : 0 .. P.commit_length - 1) {
        if
        :: i == committed.length -> append_record(committed, P.log.epochs[i])
        :: else -> assert(committed.epochs[i] == P.log.epochs[i])
        fi
      }
      P.phase = SERVING
    }
#ifdef LEASES
  :: d_step { /* A read returns exactly what has committed. */
      MAY_READ && HOLDS_LEASE -> assert(READ_LENGTH == committed.length)
    }
#endif
  od
}

/* What the acceptor with index `a` does on the requests of one epoch. */
active [EPOCHS * MEMBERS] proctype request_handler() {
  byte epoch = (_pid - EPOCHS) / MEMBERS + 1;
  byte a = (_pid - EPOCHS) % MEMBERS;
end:
  do
  :: d_step { /* Acceptor::promise */
      P.phase == CANDIDATE && epoch > A.promised_epoch && IS_NAMED && !KNOWS_NEWER_MEMBER &&
      (A.lease_epoch == NONE || A.lease_epoch == P.previous_epoch) ->
      record_promise();
      A.synced_length = A.log.length;
      P.health[a] = (A.is_damaged -> DAMAGED : (IS_VOTING(P.proposed[a]) -> VOTING : RECOVERING));
      if
      :: LAST_EPOCH(A.log) > LAST_EPOCH(P.log) ||
         (LAST_EPOCH(A.log) == LAST_EPOCH(P.log) && A.log.length > P.log.length) ->
        copy_log(P.log, A.log)
      :: else
      fi
    }
  :: d_step { /* Acceptor::accept_leader, then one more entry from the leader or from a peer. */
      IS_LEADER && epoch >= A.promised_epoch && IS_NAMED ->
      record_promise();
      j = 0;
      do
      :: j < P.log.length && A.log.epochs[j] == P.log.epochs[j] -> j++
      :: else -> break
      od;
      if
      :: j < P.log.length ->
        truncate_log(A.log, j);
        append_record(A.log, P.log.epochs[j]);
#ifdef BUG_ACKNOWLEDGE_BEFORE_SYNC
        A.synced_length = j;
#else
        A.synced_length = j + 1;
#endif
        j++
      :: else
      fi;
      if
      :: A.log.epochs[j - 1] == epoch ->
        P.acknowledged[a] = j;
        A.voting_member = P.proposed[a];
        A.is_damaged = false;
        A.has_lost_data = false
      :: else
      fi
    }
#ifdef LEASES
  :: d_step { /* Acceptor::renew_lease */
      (P.phase == STARTING || P.phase == SERVING) && epoch == A.promised_epoch && IS_NAMED &&
      IS_VOTING(A.membership[a]) && A.lease_epoch == NONE -> A.lease_epoch = epoch
    }
#endif
  od
}

#define MAY_LOSE_DATA                                                                  \
  (data_loss_count < DATA_LOSSES && !acceptors[0].has_lost_data &&                      \
   !acceptors[1].has_lost_data && !acceptors[2].has_lost_data)

/* Returns to the disk's first state, as a new incarnation. */
inline lose_data() {
  data_loss_count++;
  A.has_lost_data = true;
  A.incarnation++;
  A.promised_epoch = NONE;
  for (i : 0 .. MEMBERS - 1) { A.membership[i] = NONE }
  A.voting_member = NONE;
  truncate_log(A.log, 0);
  A.synced_length = 0
}

active [MEMBERS] proctype machine() {
  byte a = _pid - EPOCHS - EPOCHS * MEMBERS;
end:
  do
  :: d_step { /* A proven restart. It waits out its lease. */
      A.synced_length < A.log.length -> truncate_log(A.log, A.synced_length)
    }
  :: d_step { /* A reboot. */
      reboot_count < REBOOTS -> reboot_count++;
      A.incarnation++
    }
  :: d_step { /* A rollback that the node cannot detect. */
      MAY_LOSE_DATA -> lose_data()
    }
  :: d_step { /* An empty disk. Without the log, the node has no lease to wait out. */
      MAY_LOSE_DATA && A.forgotten_lease == NONE -> lose_data();
      A.is_damaged = true;
      A.forgotten_lease = A.lease_epoch;
      A.lease_epoch = NONE
    }
  /* The holder's view of a lease ends no later than the acceptor's. */
  :: d_step { A.lease_epoch != NONE -> A.lease_epoch = NONE }
  :: d_step { A.forgotten_lease != NONE -> A.forgotten_lease = NONE }
  od
}
