/*
 * Leases, confirmed reads and revocation, while one machine's elapsed-time clock is arbitrary.
 * leases.md explains the parameters and the simplifications.
 *
 * A primary holds the promises of three members, of which member 0 is its confirmer. A candidate
 * tries to replace it. The property: no read that arrives after the election is answered.
 */

#define MEMBERS 3
#define CONFIRMER 0
#define BIT(index) (1 << (index))
#define IS_QUORUM(set) ((set) == 3 || (set) >= 5)

/* Member i runs on machine i. The primary and the candidate may share a member's machine. */
byte primary_machine, candidate_machine, faulty_machine;

/* The primary's open connection at the confirmer, and the highest one that has closed. */
byte open_confirmer_id = 1;
byte revoked_confirmer_id;

/* A timer counts down the ticks of one machine's clock, from LEASE_TICKS to 0. */
typedef Renewal {
  byte confirmer_id;    /* 0 until the renewal is sent. */
  byte primary_timer;   /* Started when the renewal was sent. */
  byte confirmer_timer; /* Started at the confirmer's last answer before that. */
  bool follows_read;    /* It was sent after the read arrived, so it is a quorum round. */
  byte handled_by;      /* These two are sets of members. */
  byte granted_by
};
Renewal renewals[RENEWALS];
byte renewal_count;

/* The primary's last answer from the confirmer. */
byte known_confirmer_id, answer_timer;

/*
 * The candidate can start its timer only once it has seen the ID of a member's last renewal. The
 * model starts it with the renewal, which is the earliest and so the most dangerous time.
 */
typedef Member {
  byte timer;
  byte observation_timer;
  byte witness_timer; /* On a third machine, for a member whose own clock does not advance. */
  byte confirmer_id /* The newest that a renewal has named, or 0. */
};
Member members[MEMBERS];
byte promised_to_candidate; /* A set of members. */
byte restart_count;

bool has_read_arrived;
mtype = { UNSENT, SENT, ANSWERED };
mtype confirmation = UNSENT;
byte answering_confirmer_id;
byte expired_renewals; /* A set: those that had expired on either clock during the confirmation. */

hidden byte i, observing_machine, grantors, round_grantors;

#ifdef BUG_TIME_LAPSE_ON_GRANTOR_MACHINE
#define OBSERVING_MACHINE(member) candidate_machine
#else
#define OBSERVING_MACHINE(member) \
  (candidate_machine == (member) -> ((member) + 1) % MEMBERS : candidate_machine)
#endif

#ifdef BUG_EXPIRE_ON_ONE_MACHINE
#define WITNESS_MACHINE(member) OBSERVING_MACHINE(member)
#else
#define WITNESS_MACHINE(member) \
  (((member) + 1 + (OBSERVING_MACHINE(member) == ((member) + 1) % MEMBERS)) % MEMBERS)
#endif

inline count_down(ticks, machine, is_faulty) {
  ticks = (ticks > 0 && ((machine) == faulty_machine) == is_faulty -> ticks - 1 : ticks)
}

/* Advances either all correct clocks or the faulty one, which can therefore stop and jump. */
inline advance_clocks(is_faulty) {
  count_down(answer_timer, CONFIRMER, is_faulty);
  for (i : 0 .. RENEWALS - 1) {
    count_down(renewals[i].primary_timer, primary_machine, is_faulty);
    count_down(renewals[i].confirmer_timer, CONFIRMER, is_faulty)
  }
  for (i : 0 .. MEMBERS - 1) {
    count_down(members[i].timer, i, is_faulty);
    observing_machine = OBSERVING_MACHINE(i);
    count_down(members[i].observation_timer, observing_machine, is_faulty);
    observing_machine = WITNESS_MACHINE(i);
    count_down(members[i].witness_timer, observing_machine, is_faulty)
  }
}

inline send_renewal() {
  renewals[renewal_count].confirmer_id = known_confirmer_id;
  renewals[renewal_count].primary_timer = LEASE_TICKS;
  renewals[renewal_count].confirmer_timer = answer_timer;
  renewals[renewal_count].follows_read = has_read_arrived;
  renewal_count++
}

#define CAN_GRANT(m, r) \
  (r < renewal_count && !((renewals[r].handled_by | promised_to_candidate) & BIT(m)))

inline grant_renewal(m, r) {
  renewals[r].handled_by = renewals[r].handled_by | BIT(m);
  renewals[r].granted_by = renewals[r].granted_by | BIT(m);
  members[m].timer = LEASE_TICKS;
#ifndef BUG_IGNORE_RENEWAL_ID
  members[m].observation_timer = LEASE_TICKS;
  members[m].witness_timer = LEASE_TICKS;
#endif
#ifdef BUG_COUNT_FROM_GRANT
  renewals[r].confirmer_timer = (m == CONFIRMER -> LEASE_TICKS : renewals[r].confirmer_timer);
#endif
#ifdef BUG_ACCEPT_OLDER_CONFIRMER
  members[m].confirmer_id = 0;
#endif
  members[m].confirmer_id = (renewals[r].confirmer_id > members[m].confirmer_id ->
                             renewals[r].confirmer_id : members[m].confirmer_id)
}

/* The renewals in flight are lost with the connections of the old process. */
inline restart_member(m) {
  restart_count++;
  for (i : 0 .. renewal_count - 1) { renewals[i].handled_by = renewals[i].handled_by | BIT(m) }
#ifdef BUG_FORGET_LEASE_AT_RESTART
  members[m].timer = 0;
#else
  members[m].timer = LEASE_TICKS;
#endif
  members[m].observation_timer = members[m].timer;
  members[m].witness_timer = members[m].timer;
  members[m].confirmer_id = 0;
  revoked_confirmer_id = (m == CONFIRMER -> open_confirmer_id : revoked_confirmer_id);
#ifdef BUG_REUSE_CONFIRMER_ID
  open_confirmer_id = (m == CONFIRMER -> 1 : open_confirmer_id)
#else
  open_confirmer_id = open_confirmer_id + (m == CONFIRMER)
#endif
}

#ifdef BUG_TRUST_CANDIDATE_CLOCK
#define HAS_EXPIRED(m) true
#else
#define HAS_EXPIRED(m) (members[m].timer == 0 || members[m].witness_timer == 0)
#endif
#ifdef BUG_TRUST_GRANTOR_CLOCK
#define IS_LAPSE_OBSERVED(m) true
#else
#define IS_LAPSE_OBSERVED(m) (members[m].observation_timer == 0)
#endif
#ifdef BUG_REVOKE_ANY_CONFIRMER
#define IS_REVOKED(m) (revoked_confirmer_id != 0)
#else
#define IS_REVOKED(m) \
  (members[m].confirmer_id != 0 && members[m].confirmer_id <= revoked_confirmer_id)
#endif

#define MEMBER_STEPS(m) \
  :: d_step { CAN_GRANT(m, 0) -> grant_renewal(m, 0) } \
  :: d_step { CAN_GRANT(m, RENEWALS - 1) -> grant_renewal(m, RENEWALS - 1) } \
  :: d_step { restart_count < RESTARTS -> restart_member(m) } \
  :: d_step { \
       !(promised_to_candidate & BIT(m)) && \
       (IS_REVOKED(m) || (HAS_EXPIRED(m) && IS_LAPSE_OBSERVED(m))) -> promise_candidate(m) \
     }

/* The member's other variables no longer matter. Clearing them merges equivalent states. */
inline promise_candidate(m) {
  promised_to_candidate = promised_to_candidate | BIT(m);
  members[m].timer = 0;
  members[m].confirmer_id = 0;
  members[m].observation_timer = 0;
  members[m].witness_timer = 0
}

inline receive_read() {
  has_read_arrived = true;
#ifdef BUG_ORDER_ROUNDS_BY_TIME
  for (i : 0 .. RENEWALS - 1) {
    renewals[i].follows_read = renewals[i].primary_timer == LEASE_TICKS
  }
#endif
}

inline send_confirmation_request() {
  confirmation = SENT;
#ifndef BUG_TRUST_CONFIRMER_CLOCK
  for (i : 0 .. renewal_count - 1) {
    expired_renewals = expired_renewals | ((renewals[i].primary_timer == 0) << i)
  }
#endif
}

inline answer_confirmation_request() {
  confirmation = ANSWERED;
  answering_confirmer_id = open_confirmer_id;
#ifndef BUG_TRUST_PRIMARY_CLOCK
  for (i : 0 .. renewal_count - 1) {
    expired_renewals = expired_renewals | ((renewals[i].confirmer_timer == 0) << i)
  }
#endif
}

#ifdef BUG_CONFIRM_AFTER_REVOCATION
#define IS_ANSWERED_FOR(r) (confirmation == ANSWERED)
#else
#define IS_ANSWERED_FOR(r) (renewals[r].confirmer_id == answering_confirmer_id)
#endif
#ifdef BUG_CONFIRM_ON_OWN_MACHINE
#define HAS_SECOND_CLOCK true
#else
#define HAS_SECOND_CLOCK (primary_machine != CONFIRMER)
#endif
#ifdef BUG_CONFIRM_BEFORE_ARRIVAL
#define CAN_REQUEST_CONFIRMATION true
#else
#define CAN_REQUEST_CONFIRMATION has_read_arrived
#endif

inline check_read_is_held() {
  grantors = 0;
  round_grantors = 0;
  for (i : 0 .. RENEWALS - 1) {
    grantors = grantors |
               (IS_ANSWERED_FOR(i) && !(expired_renewals & BIT(i)) -> renewals[i].granted_by : 0);
    round_grantors = round_grantors | (renewals[i].follows_read -> renewals[i].granted_by : 0)
  }
  assert(!(HAS_SECOND_CLOCK && IS_QUORUM(grantors)) && !IS_QUORUM(round_grantors))
}

init {
  atomic {
    if :: primary_machine = 3 :: primary_machine = CONFIRMER fi;
    if :: candidate_machine = 4 :: candidate_machine = 1 :: candidate_machine = CONFIRMER fi;
    if
    :: select (faulty_machine : 0 .. 2)
    :: faulty_machine = primary_machine
    :: faulty_machine = candidate_machine
    fi
  }
  do
  :: d_step { advance_clocks(false); skip }
  :: d_step { advance_clocks(true); skip }
  :: d_step {
       renewal_count < RENEWALS -> known_confirmer_id = open_confirmer_id; answer_timer = LEASE_TICKS
     }
  :: d_step { renewal_count < RENEWALS && known_confirmer_id != 0 -> send_renewal() }
  :: d_step {
       open_confirmer_id <= RESETS -> revoked_confirmer_id = open_confirmer_id; open_confirmer_id++
     }
  MEMBER_STEPS(0)
  MEMBER_STEPS(1)
  MEMBER_STEPS(2)
  :: d_step { !has_read_arrived && IS_QUORUM(promised_to_candidate) -> receive_read(); skip }
  :: d_step { confirmation == UNSENT && CAN_REQUEST_CONFIRMATION -> send_confirmation_request(); skip }
  :: d_step { confirmation == SENT -> answer_confirmation_request(); skip }
  :: d_step { has_read_arrived -> check_read_is_held() }
  od
}
