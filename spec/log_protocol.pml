/*
 * The log protocol of one shard: elections, appends, commits, leases, members that lose data and the
 * exclusion of an unreachable member.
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
#define RECONFIGURED 4 /* Continues as a later epoch of the same proposer. */

#define DAMAGED 1
#define RECOVERING 2
#define VOTING 3

#ifndef RECONFIGURED_EPOCH
#define RECONFIGURED_EPOCH 1
#define RECONFIGURING_EPOCH EPOCHS
#endif

#ifndef ORDERED_EPOCHS
#define ORDERED_EPOCHS 0
#endif

#ifndef FAULTY_MEMBER
#define FAULTY_MEMBER a
#endif

#ifdef STALE_EXCLUSIONS
#define FIRST_EPOCH 2
#else
#define FIRST_EPOCH 1
#endif

/* An Exclusion in one number. Only the tie-breaker of member 1 ever starts another session. */
#define EXCLUSION(index, session) (1 + (index) + MEMBERS * (session))
#define EXCLUDES(exclusion, index) ((exclusion) != NONE && ((exclusion) - 1) % MEMBERS == (index))
#define SESSION(exclusion) (((exclusion) - 1) / MEMBERS)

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
  byte followed_epoch;
  byte exclusion;       /* Of the leader of followed_epoch. */
  byte exclusion_commit_epoch;
  Log log
};

typedef Proposer {
  byte phase;
  byte previous_epoch; /* Not NONE if this epoch is a reconfiguration by that leader. */
  byte known[MEMBERS];
  byte proposed[MEMBERS];
  byte health[MEMBERS]; /* Of each promise, or NONE. */
  byte acknowledged[MEMBERS];
  byte commit_length;
  byte voting_length[MEMBERS]; /* 1 + the records that a member needs to vote, or NONE. */
  byte exclusion;
  byte followed_epoch; /* The highest among the promises, and that promiser's exclusion. */
  byte followed_exclusion;
  byte exclusion_commit_epochs[MEMBERS]; /* Each promise reports one. */
#ifdef OFFERING_EPOCH
  byte local_length;    /* What the member in the leader's site has acknowledged. */
  byte offered_length;
  byte reported_length; /* What the gateway's member has acknowledged to the gateway. */
#endif
  Log log
};

/* The copy in a member's site. It runs one election at a time. */
typedef TieBreaker {
  byte campaign_epoch;
  byte bypass_epoch
};

Acceptor acceptors[MEMBERS];
TieBreaker tie_breakers[MEMBERS];
byte tie_breaker_restart_count;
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
#define HAS_ACKNOWLEDGED(a, length) (P.acknowledged[a] >= length && COUNTS_FOR_COMMIT(a))
#define COUNT_ACKNOWLEDGED(length) \
  (HAS_ACKNOWLEDGED(0, length) + HAS_ACKNOWLEDGED(1, length) + HAS_ACKNOWLEDGED(2, length))
#define HAS_GRANT(a)      \
  (COUNTS_FOR_LEASE(a) && \
   (acceptors[a].lease_epoch == epoch || acceptors[a].forgotten_lease == epoch))
#define IS_NAMED (INCARNATION(P.proposed[a]) == A.incarnation)
#define IS_VOTING(member) \
  (!A.is_damaged && A.voting_member == member && INCARNATION(member) == A.incarnation)
#define IS_LEADER (P.phase >= STARTING)
/* The first ORDERED_EPOCHS elections are each won before a later one is planned. */
#define LAST_ORDERED_EPOCH (epoch <= ORDERED_EPOCHS -> epoch - 1 : ORDERED_EPOCHS)
#define MAY_PLAN                              \
  (P.phase == IDLE && epoch >= FIRST_EPOCH && \
   (LAST_ORDERED_EPOCH < FIRST_EPOCH || proposers[LAST_ORDERED_EPOCH - 1].phase >= STARTING))

#ifdef BUG_COUNT_EXCLUDED_ACKNOWLEDGEMENT
#define COUNTS_FOR_COMMIT(a) true
#else
#define COUNTS_FOR_COMMIT(a) !EXCLUDES(P.exclusion, a)
#endif

#ifdef BUG_COUNT_EXCLUDED_GRANT
#define COUNTS_FOR_LEASE(a) true
#else
#define COUNTS_FOR_LEASE(a) !EXCLUDES(P.exclusion, a)
#endif

/* The quorum consists of `member` and the excluded member, and bypasses `third`. */
#define IS_BYPASS(member, third) \
  (P.health[third] == NONE && EXCLUDES(P.followed_exclusion, MEMBERS - (member) - (third)))
#define IS_BYPASS_BY(member) \
  (IS_BYPASS(member, (member + 1) % MEMBERS) || IS_BYPASS(member, (member + 2) % MEMBERS))
#define IS_TIE_BREAKER(member) (tie_breakers[member].campaign_epoch == epoch)

#ifdef BUG_BYPASS_WITHOUT_TIE_BREAKER
#define OBEYS_EXCLUSION(member) true
#else
#define OBEYS_EXCLUSION(member) (!IS_BYPASS_BY(member) || IS_TIE_BREAKER(member))
#endif

#ifdef BUG_TRUST_RESTARTED_TIE_BREAKER
#define IS_NAMED_SESSION(member) true
#else
#define IS_NAMED_SESSION(member) (member != 1 || SESSION(P.exclusion) == tie_breaker_restart_count)
#endif

/* `source` holds every committed record, and `member` is a new incarnation. */
#define IS_SOLE_SOURCE(member, source)                                                      \
  (P.health[member] != NONE && P.health[source] == VOTING && IS_TIE_BREAKER(member) &&      \
   IS_NAMED_SESSION(member) && EXCLUDES(P.exclusion, MEMBERS - (member) - (source)) &&      \
   P.exclusion_commit_epochs[source] > tie_breakers[member].bypass_epoch)
#define HAS_SOLE_SOURCE(member) \
  (IS_SOLE_SOURCE(member, (member + 1) % MEMBERS) || IS_SOLE_SOURCE(member, (member + 2) % MEMBERS))
#define MAY_WIN                                                                               \
  ((HAS_ELECTION_QUORUM && OBEYS_EXCLUSION(0) && OBEYS_EXCLUSION(1) && OBEYS_EXCLUSION(2)) || \
   HAS_SOLE_SOURCE(0) || HAS_SOLE_SOURCE(1) || HAS_SOLE_SOURCE(2))

#ifdef BUG_TRUST_UNCOMMITTED_EXCLUSION
#define IS_EXCLUSION_COMMITTED IS_LEADER
#else
#define IS_EXCLUSION_COMMITTED (P.commit_length > 0)
#endif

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

/* Prepare::elected_epoch may name the epoch of any leader whose members the candidate knows. */
#define OVERRULES(leader)                                                               \
  (proposers[leader].phase >= STARTING && A.promised_epoch <= (leader) + 1 &&           \
   (leader) + 1 < epoch && proposers[leader].proposed[0] <= P.known[0] &&               \
   proposers[leader].proposed[1] <= P.known[1] && proposers[leader].proposed[2] <= P.known[2])
#define ACCEPTS_MEMBERSHIP \
  (!KNOWS_NEWER_MEMBER || OVERRULES(0) || OVERRULES(1) || OVERRULES(EPOCHS - 2))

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

#define LOCAL_MEMBER 0
#define GATEWAY_MEMBER 1

#ifdef OFFERING_EPOCH
#define IS_GATEWAY_MEMBER (epoch == OFFERING_EPOCH && a == GATEWAY_MEMBER)
#else
#define IS_GATEWAY_MEMBER false
#endif

#ifdef BUG_OFFER_UNSYNCED_RECORD
#define OFFERABLE_LENGTH P.log.length
#else
#define OFFERABLE_LENGTH P.local_length
#endif

#ifdef BUG_OFFER_BEFORE_EPOCH_COMMIT
#define MAY_OFFER (P.phase == STARTING || P.phase == SERVING)
#elif defined(BUG_OFFER_WITH_EXCLUDED_MEMBER)
#define MAY_OFFER (P.phase == SERVING)
#else
#define MAY_OFFER \
  (P.phase == SERVING && COUNTS_FOR_COMMIT(LOCAL_MEMBER) && COUNTS_FOR_COMMIT(GATEWAY_MEMBER))
#endif

#ifdef BUG_TREAT_OFFER_AS_COMMIT
#define MAY_RELEASE true
#elif defined(BUG_RELEASE_ON_STORED_POSITION)
#define MAY_RELEASE \
  (acceptors[GATEWAY_MEMBER].log.epochs[P.offered_length - 1] == P.log.epochs[P.offered_length - 1])
#else
#define MAY_RELEASE (P.reported_length >= P.offered_length)
#endif

#if defined(OFFERING_EPOCH) && !defined(BUG_READ_BEFORE_OFFERED_RECORD)
#define ARE_OFFERS_COMMITTED (P.offered_length <= P.commit_length)
#else
#define ARE_OFFERS_COMMITTED true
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

/* A client learns of the first `record_count` records of the leader's log. */
inline publish_records(record_count) {
  for (i : 0 .. record_count - 1) {
    if
    :: i == committed.length -> append_record(committed, P.log.epochs[i])
    :: else -> assert(committed.epochs[i] == P.log.epochs[i])
    fi
  }
}

inline record_promise() {
#ifndef BUG_KEEP_EXCLUSION_AFTER_PROMISE
  A.exclusion_commit_epoch = (A.exclusion == P.exclusion -> A.exclusion_commit_epoch : NONE);
#endif
  A.promised_epoch = epoch;
  for (i : 0 .. MEMBERS - 1) { A.membership[i] = P.proposed[i] }
}

/* plan_election(), from the statuses of all members but `silent_index`. */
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

/* Replicator::start_epoch in a reconfiguration. */
inline set_voting_lengths() {
  for (i : 0 .. MEMBERS - 1) {
#ifdef BUG_VOTE_WITHOUT_ACKNOWLEDGED_RECORDS
    P.voting_length[i] = 1
#else
    P.voting_length[i] = 1 + PREVIOUS.acknowledged[i]
#endif
  }
#if defined(OFFERING_EPOCH) && !defined(BUG_VOTE_WITHOUT_OFFERED_RECORDS)
  P.voting_length[GATEWAY_MEMBER] =
    (PREVIOUS.offered_length > PREVIOUS.acknowledged[GATEWAY_MEMBER] ->
     1 + PREVIOUS.offered_length : P.voting_length[GATEWAY_MEMBER])
#endif
}

inline campaign_as_tie_breaker(member) {
  MAY_PLAN && !IS_TIE_BREAKER(0) && !IS_TIE_BREAKER(1) && !IS_TIE_BREAKER(2) &&
  epoch > 1 && epoch > tie_breakers[member].campaign_epoch ->
  tie_breakers[member].campaign_epoch = epoch
}

inline propose_exclusion(index, session) {
  MAY_PLAN && P.exclusion == NONE && index < EXCLUDABLE_MEMBERS &&
  session <= tie_breaker_restart_count ->
  P.exclusion = EXCLUSION(index, session)
}

/* The epoch exceeds every generation that the reporting members name. */
#define IS_OLDER(a, i) (acceptors[a].membership[i] < MEMBER(epoch, 0))
#define MAY_REPORT(a) (IS_OLDER(a, 0) && IS_OLDER(a, 1) && IS_OLDER(a, 2))

active [EPOCHS] proctype proposer() {
  byte epoch = _pid + 1;
end:
  do
#ifdef EXCLUDABLE_MEMBERS
  :: d_step { propose_exclusion(0, 0) }
  :: d_step { propose_exclusion(0, 1) }
  :: d_step { propose_exclusion(1, 0) }
  :: d_step { campaign_as_tie_breaker(1) }
#ifdef SECOND_TIE_BREAKER
  :: d_step { campaign_as_tie_breaker(SECOND_TIE_BREAKER) }
#endif
#endif
  :: d_step { MAY_PLAN && MAY_REPORT(1) && MAY_REPORT(2) -> plan_election(0) }
  :: d_step { MAY_PLAN && MAY_REPORT(0) && MAY_REPORT(2) -> plan_election(1) }
  :: d_step { MAY_PLAN && MAY_REPORT(0) && MAY_REPORT(1) -> plan_election(2) }
  :: d_step {
      MAY_PLAN && MAY_REPORT(0) && MAY_REPORT(1) && MAY_REPORT(2) -> plan_election(MEMBERS)
    }
#ifdef RECONFIGURATIONS
  :: d_step {
      epoch == RECONFIGURING_EPOCH && MAY_PLAN &&
      proposers[RECONFIGURED_EPOCH - 1].phase == SERVING -> P.previous_epoch = RECONFIGURED_EPOCH
    }
#endif
  :: d_step { /* Wins, and appends its epoch record to the adopted log. */
      P.phase == CANDIDATE && MAY_WIN && P.log.length < MAX_LENGTH &&
      (P.previous_epoch == NONE || PREVIOUS.log.length < MAX_LENGTH) ->
      if
      :: P.previous_epoch != NONE && LAST_EPOCH(P.log) <= P.previous_epoch ->
        copy_log(P.log, PREVIOUS.log);
        set_voting_lengths()
      :: else
      fi;
      if
      :: P.previous_epoch != NONE -> PREVIOUS.phase = RECONFIGURED
      :: else
      fi;
#ifndef BUG_FORGET_BYPASS
      for (i : 0 .. MEMBERS - 1) {
        if
        :: IS_BYPASS_BY(i) && IS_TIE_BREAKER(i) -> tie_breakers[i].bypass_epoch = epoch
        :: else
        fi
      }
#endif
      P.followed_epoch = NONE;
      P.followed_exclusion = NONE;
      for (i : 0 .. MEMBERS - 1) {
        P.health[i] = NONE;
        P.exclusion_commit_epochs[i] = NONE;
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
      publish_records(P.commit_length);
      P.phase = SERVING
    }
#ifdef OFFERING_EPOCH
  :: d_step { /* Replicator::make_offer */
      MAY_OFFER && epoch == OFFERING_EPOCH && OFFERABLE_LENGTH > P.commit_length ->
      P.offered_length = OFFERABLE_LENGTH
    }
  :: d_step { /* The gateway releases an early reply, however old the offer is. */
      P.offered_length > 0 && MAY_RELEASE -> publish_records(P.offered_length);
      skip
    }
#endif
#ifdef LEASES
  :: d_step { /* A read returns exactly what has committed. */
      MAY_READ && HOLDS_LEASE && ARE_OFFERS_COMMITTED -> assert(READ_LENGTH == committed.length)
    }
#endif
  od
}

/* Acceptor::accept_leader, and with `appends` one more entry from the leader or from a peer.
 * Without `informs_leader`, only the gateway receives the acknowledgement. */
inline accept_leader(appends, informs_leader) {
  IS_LEADER && epoch >= A.promised_epoch && IS_NAMED && (informs_leader || IS_GATEWAY_MEMBER) ->
  record_promise();
#ifdef EXCLUDABLE_MEMBERS
  A.followed_epoch = epoch;
  A.exclusion = P.exclusion;
#endif
  j = 0;
  do
  :: j < P.log.length && A.log.epochs[j] == P.log.epochs[j] -> j++
  :: else -> break
  od;
  if
  :: appends && j < P.log.length ->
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
#ifdef OFFERING_EPOCH
  P.local_length = (epoch == OFFERING_EPOCH && a == LOCAL_MEMBER -> j : P.local_length);
  P.reported_length = (epoch == OFFERING_EPOCH && a == GATEWAY_MEMBER -> j : P.reported_length);
#endif
  if
  :: informs_leader && j > 0 && A.log.epochs[j - 1] == epoch -> P.acknowledged[a] = j
  :: else
  fi;
  if
  :: (j > 0 && A.log.epochs[j - 1] == epoch) ||
     (P.voting_length[a] != NONE && j + 1 >= P.voting_length[a]) ->
    A.voting_member = P.proposed[a];
    A.is_damaged = false;
    A.has_lost_data = false
  :: else
  fi
}

/* What the acceptor with index `a` does on the requests of one epoch. */
active [EPOCHS * MEMBERS] proctype request_handler() {
  byte epoch = (_pid - EPOCHS) / MEMBERS + 1;
  byte a = (_pid - EPOCHS) % MEMBERS;
end:
  do
  :: d_step { /* Acceptor::promise */
      P.phase == CANDIDATE && epoch > A.promised_epoch && IS_NAMED && ACCEPTS_MEMBERSHIP &&
      (A.lease_epoch == NONE || A.lease_epoch == P.previous_epoch) ->
      record_promise();
      A.synced_length = A.log.length;
      P.health[a] = (A.is_damaged -> DAMAGED : (IS_VOTING(P.proposed[a]) -> VOTING : RECOVERING));
#ifndef BUG_KEEP_EXCLUSION_AFTER_REBOOT
      P.exclusion_commit_epochs[a] =
        (MEMBER(A.exclusion_commit_epoch + 1, 0) > P.proposed[a] -> A.exclusion_commit_epoch : NONE);
#else
      P.exclusion_commit_epochs[a] = A.exclusion_commit_epoch;
#endif
      if
      :: A.followed_epoch > P.followed_epoch ->
        P.followed_epoch = A.followed_epoch;
        P.followed_exclusion = A.exclusion
      :: else
      fi;
      if
      :: LAST_EPOCH(A.log) > LAST_EPOCH(P.log) ||
         (LAST_EPOCH(A.log) == LAST_EPOCH(P.log) && A.log.length > P.log.length) ->
        copy_log(P.log, A.log)
      :: else
      fi
    }
  :: d_step { accept_leader(true, true) }
#ifdef OFFERING_EPOCH
  :: d_step { accept_leader(true, false) }
#endif
#ifdef SEPARATE_LEADS
  :: d_step { accept_leader(false, true) }
#endif
#ifdef EXCLUDABLE_MEMBERS
  :: d_step { /* The member learns that the epoch record has committed. */
      IS_EXCLUSION_COMMITTED && P.exclusion != NONE && !EXCLUDES(P.exclusion, a) &&
      epoch == A.promised_epoch && IS_NAMED && LAST_EPOCH(A.log) == epoch ->
      A.exclusion_commit_epoch = epoch
    }
#endif
#ifdef LEASES
  :: d_step { /* Acceptor::renew_lease */
      (P.phase == STARTING || P.phase == SERVING) && epoch == A.promised_epoch && IS_NAMED &&
      IS_VOTING(A.membership[a]) && A.lease_epoch == NONE -> A.lease_epoch = epoch
    }
#endif
  od
}

#define MAY_LOSE_DATA                                                                  \
  (data_loss_count < DATA_LOSSES && a == FAULTY_MEMBER && !acceptors[0].has_lost_data && \
   !acceptors[1].has_lost_data && !acceptors[2].has_lost_data)

/* Returns to the disk's first state, as a new incarnation. */
inline lose_data() {
  data_loss_count++;
  A.has_lost_data = true;
  A.incarnation++;
  A.promised_epoch = NONE;
  for (i : 0 .. MEMBERS - 1) { A.membership[i] = NONE }
  A.voting_member = NONE;
  A.followed_epoch = NONE;
  A.exclusion = NONE;
  A.exclusion_commit_epoch = NONE;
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
      reboot_count < REBOOTS && a == FAULTY_MEMBER -> reboot_count++;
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
#ifdef STALE_EXCLUSIONS
  :: d_step { /* Member 2 reboots with an exclusion of epoch 1 that has ended long ago. */
      a == 2 && A.incarnation == 0 && A.promised_epoch == NONE -> A.incarnation++;
      A.exclusion = EXCLUSION(0, 0);
      A.exclusion_commit_epoch = 1
    }
#endif
#ifdef TIE_BREAKER_RESTARTS
  :: d_step {
      a == 1 && tie_breaker_restart_count == 0 -> tie_breaker_restart_count++;
      tie_breakers[a].campaign_epoch = NONE;
      tie_breakers[a].bypass_epoch = NONE
    }
#endif
  /* The holder's view of a lease ends no later than the acceptor's. */
  :: d_step { A.lease_epoch != NONE -> A.lease_epoch = NONE }
  :: d_step { A.forgotten_lease != NONE -> A.forgotten_lease = NONE }
  od
}
