/* The log protocol of one shard: elections, conditional append, commit, lease reads and members
 * that come back. README.md lists the properties, the simplifications and the switches. */

#ifndef PROPOSER_COUNT
#define PROPOSER_COUNT 2
#endif
#ifndef MAX_LOG_SIZE
#define MAX_LOG_SIZE 4
#endif
#define MEMBER_COUNT 3
#define ALL_MEMBERS 7

/* A log is a number with one base-4 digit per record: the record's epoch. */
#define PREFIX(log, size) ((log) & ((1 << (2 * (size))) - 1))
#define APPEND(log, size, epoch) ((log) | ((epoch) << (2 * (size))))
#define SIZE(log) (((log) > 0) + ((log) > 3) + ((log) > 15) + ((log) > 63) + ((log) > 255))
#define LAST_EPOCH(log) ((log) == 0 -> 0 : (log) >> (2 * SIZE(log) - 2))
#define POSITION(log) (LAST_EPOCH(log) * 8 + SIZE(log))
#define IS_PREFIX(shorter, longer) (PREFIX(longer, SIZE(shorter)) == (shorter))

/* A set of members is a bit mask. A member has incarnation 0, and 1 after a fault, so a membership
 * is the set of the members with incarnation 1. */
#define BIT(index) (1 << (index))
#define COUNT(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))
#define NAMES_MEMBER(membership, m) ((((membership) ^ incarnations) & BIT(m)) == 0)

#ifdef BUG_COMMIT_ON_ONE_SITE
#define COMMIT_QUORUM 1
#else
#define COMMIT_QUORUM 2
#endif

mtype = { idle, candidate, leader };

typedef Member {
  short log;
  byte synced_size;
  byte promised_epoch;
  byte promised_proposer;
  byte membership;
  bool is_recovering;
  bool is_damaged;
  bool is_leased
}

typedef Proposer {
  mtype state = idle;
  byte epoch;
  byte known_membership;
  byte membership;
  byte promisers;
  byte voters;
  byte damaged_promisers;
  short log;               /* As a candidate, the most recent log that was reported. */
  byte epoch_record_lsn;
  byte acknowledged_size[MEMBER_COUNT];
  byte commit_lsn;
  byte lease_grantors
}

Member members[MEMBER_COUNT];
Proposer proposers[PROPOSER_COUNT];
byte incarnations;

/* What clients have been told. The protocol never reads these. */
short committed_log;
byte won_epochs;

#define P proposers[p]
#define M members[m]

inline record_promise(p, m) {
  M.promised_epoch = P.epoch;
  M.promised_proposer = p;
  M.membership = P.membership;
  M.synced_size = SIZE(M.log)
}

/* The statuses that a proposer stands on may be arbitrarily old. */
inline stand(p) {
  P.state = candidate;
  if
  :: P.epoch = p + 1
  :: p > 0 -> P.epoch = p
  fi;
  if
  :: P.known_membership = 0
  :: P.known_membership = members[0].membership | members[1].membership | members[2].membership
  fi;
  if
  :: P.membership = P.known_membership
  :: P.membership = incarnations
  fi
}

#ifdef BUG_COUNT_SUPERSEDED_INCARNATION
#define KNOWS_NEWER_MEMBER(p, m) false
#else
#define KNOWS_NEWER_MEMBER(p, m) ((M.membership & ~P.known_membership) != 0)
#endif

#define CAN_PROMISE(p, m)                                                              \
  (P.state == candidate && P.epoch > M.promised_epoch && !M.is_leased &&               \
   NAMES_MEMBER(P.membership, m) && !KNOWS_NEWER_MEMBER(p, m))

inline promise(p, m) {
  record_promise(p, m);
  P.promisers = P.promisers | BIT(m);
  P.voters = P.voters | (M.is_recovering -> 0 : BIT(m));
  P.damaged_promisers = P.damaged_promisers | (M.is_damaged -> BIT(m) : 0);
  P.log = (POSITION(M.log) > POSITION(P.log) -> M.log : P.log)
}

#define CAN_WIN(p)                                                                     \
  (P.state == candidate && SIZE(P.log) < MAX_LOG_SIZE &&                               \
   (COUNT(P.voters) >= 2 || (P.promisers == ALL_MEMBERS && COUNT(P.damaged_promisers) <= 1)))

inline win(p) {
  assert((won_epochs & BIT(P.epoch)) == 0);
  won_epochs = won_epochs | BIT(P.epoch);
  P.state = leader;
  P.log = APPEND(P.log, SIZE(P.log), P.epoch);
  P.epoch_record_lsn = SIZE(P.log);
  P.promisers = 0;
  P.voters = 0;
  P.damaged_promisers = 0;
  P.known_membership = 0
}

/* Each leader writes one record after its epoch record. */
#define CAN_WRITE(p) \
  (P.state == leader && P.commit_lsn == SIZE(P.log) && P.commit_lsn == P.epoch_record_lsn && \
   P.commit_lsn < MAX_LOG_SIZE)

#define FOLLOWS(p, m) \
  (P.state == leader && P.epoch >= M.promised_epoch && NAMES_MEMBER(P.membership, m))

/* Stores the first record of the leader's log that the member lacks, and truncates only there. */
inline append(p, m) {
  if
  :: P.epoch > M.promised_epoch || M.promised_proposer != p -> record_promise(p, m)
  :: else
  fi;
  size = 0;
  do
  :: PREFIX(M.log, size + 1) == PREFIX(P.log, size + 1) -> size++
  :: else -> break
  od;
  M.log = PREFIX(P.log, size + 1);
#ifdef POWER_LOSS
  M.synced_size = (M.synced_size < size -> M.synced_size : size);
#else
  M.synced_size = size + 1;
#endif
  size = 0
}

#ifdef BUG_ACKNOWLEDGE_BEFORE_SYNC
#define DURABLE_SIZE(m) SIZE(M.log)
#else
#define DURABLE_SIZE(m) M.synced_size
#endif

/* Acknowledgements below the epoch record commit nothing, so they are left out. */
#define CAN_ACKNOWLEDGE(p, m)                                                          \
  (FOLLOWS(p, m) && M.promised_epoch == P.epoch && IS_PREFIX(M.log, P.log) &&          \
   DURABLE_SIZE(m) >= P.epoch_record_lsn && DURABLE_SIZE(m) > P.acknowledged_size[m])

inline acknowledge(p, m) {
  P.acknowledged_size[m] = DURABLE_SIZE(m);
  M.is_recovering = false;
  M.is_damaged = false
}

#define CAN_COMMIT(p)                                                                  \
  (P.state == leader && P.commit_lsn < SIZE(P.log) &&                                  \
   (P.acknowledged_size[0] == SIZE(P.log)) + (P.acknowledged_size[1] == SIZE(P.log)) + \
           (P.acknowledged_size[2] == SIZE(P.log)) >= COMMIT_QUORUM)

inline commit(p) {
  P.commit_lsn = SIZE(P.log);
  /* I1, I4: whatever was committed is in every log that commits later. */
  assert(IS_PREFIX(committed_log, P.log) || IS_PREFIX(P.log, committed_log));
  committed_log = (SIZE(P.log) > SIZE(committed_log) -> P.log : committed_log)
}

#ifdef LEASES
#define CAN_GRANT(p, m)                                                                \
  (FOLLOWS(p, m) && M.promised_epoch == P.epoch && M.promised_proposer == p &&         \
   !M.is_recovering && (P.lease_grantors & BIT(m)) == 0)
#else
#define CAN_GRANT(p, m) false
#endif

#ifdef BUG_SKIP_LEASE_CHECK
#define HOLDS_LEASE(p) true
#else
#define HOLDS_LEASE(p) (COUNT(P.lease_grantors) >= 2)
#endif

#ifdef BUG_SERVE_BEFORE_EPOCH_COMMIT
#define IS_SERVING(p) (P.state == leader)
#define VISIBLE_LOG(p) PREFIX(P.log, (P.commit_lsn > 0 -> P.commit_lsn : P.epoch_record_lsn - 1))
#else
#define IS_SERVING(p) (P.commit_lsn > 0)
#define VISIBLE_LOG(p) PREFIX(P.log, P.commit_lsn)
#endif

active [PROPOSER_COUNT] proctype run_proposer() {
  byte p = _pid;
  atomic { stand(p) };
end:
  do
  :: d_step { CAN_WIN(p) -> win(p) }
  :: d_step { CAN_WRITE(p) -> P.log = APPEND(P.log, SIZE(P.log), P.epoch) }
  :: d_step { CAN_COMMIT(p) -> commit(p) }
  /* I2, I3, I5: a read shows exactly what has been committed. */
  :: d_step { IS_SERVING(p) && HOLDS_LEASE(p) -> assert(VISIBLE_LOG(p) == committed_log) }
  od
}

/* The network between one proposer and one member. A message is never consumed, so each action can
 * happen at any later time, repeatedly, or never. */
active [PROPOSER_COUNT * MEMBER_COUNT] proctype run_link() {
  byte p = (_pid - PROPOSER_COUNT) / MEMBER_COUNT;
  byte m = (_pid - PROPOSER_COUNT) % MEMBER_COUNT;
  byte size;
end:
  do
  :: d_step { CAN_PROMISE(p, m) -> promise(p, m) }
  :: d_step { FOLLOWS(p, m) && !IS_PREFIX(P.log, M.log) -> append(p, m) }
  :: d_step { CAN_ACKNOWLEDGE(p, m) -> acknowledge(p, m) }
  :: d_step { M.synced_size < SIZE(M.log) -> M.synced_size = SIZE(M.log) }
  :: d_step { CAN_GRANT(p, m) -> M.is_leased = true; P.lease_grantors = P.lease_grantors | BIT(m) }
  /* The clock assumption: a grant ends for its holder no later than for the member. */
  :: d_step {
       (P.lease_grantors & BIT(m)) != 0 ->
       P.lease_grantors = P.lease_grantors & ~BIT(m);
       M.is_leased = false
     }
  od
}

inline start_incarnation(index) {
#ifndef BUG_TRUST_RESTARTED_DISK
  incarnations = incarnations | BIT(index);
  members[index].is_recovering = true
#else
  skip
#endif
}

active proctype inject_fault() {
  byte m;
end:
  if
#ifdef POWER_LOSS
  /* Every machine reboots. Each waits out a lease, so the leases stay. */
  :: d_step {
       for (m : 0 .. MEMBER_COUNT - 1) {
         M.log = PREFIX(M.log, M.synced_size);
         start_incarnation(m)
       };
       m = 0
     }
#endif
#ifdef DISK_LOSS
  /* Member 0, which stands for any, returns with an empty disk or with an old copy that looks valid. */
  :: atomic {
       if
       :: M.log = 0; M.is_damaged = true
       :: M.log = 0
       :: SIZE(M.log) > 1 -> M.log = PREFIX(M.log, SIZE(M.log) - 1)
       fi;
       M.synced_size = SIZE(M.log);
       M.promised_epoch = LAST_EPOCH(M.log);
       M.promised_proposer = PROPOSER_COUNT;
       M.is_leased = false;
       start_incarnation(m)
     }
#endif
  :: false
  fi
}
