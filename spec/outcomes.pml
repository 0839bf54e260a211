/*
 * One origin's requests, resent exactly once by a router and by endpoints that hold no copy of the
 * shards. spec/outcomes.md has the protocol, the parameters and the simplifications.
 */

#define SHARDS 2
#define PATHS (GENERATIONS * ATTEMPTS)

/* Outcomes. */
#define PENDING 0
#define LOGGED 1     /* Executed, with a record. */
#define UNLOGGED 2   /* Executed without a record, like a read or a pop of an empty list. */
#define REFUSED 3
#define UNCERTAIN 4

/* The states of a stream on its shard's primary. */
#define NEW 0
#define FENCING 1
#define OPEN 2
#define CLOSED 3

/* What a shard's log determines. Request sets have one bit for each request. */
typedef Log {
  byte slots;
  byte applied;        /* The requests that have changed the data. Only assertions read it. */
  byte fence;          /* 1 + the origin's highest path, or 0 if the shard has no entry for it. */
  byte abandoned;      /* 1 + the highest path of a request that an endpoint has given up. */
  byte highest_stamp;  /* The stamp of request i is i + 1. */
  byte floors[2];      /* Each slot has one. It starts as the horizon at the entry's creation. */
  byte horizon;        /* The highest stamp of any entry that has expired. */
  byte receipts;
  byte omitted;        /* These receipts have come with another slot, and lack their replies. */
  byte carried         /* The requests without a record whose replies are in receipts. */
};

/* Each path is one stream to one shard. */
typedef Path {
  byte shard;
  byte state;
  byte in_flight;
  byte resends;        /* These requests of `in_flight` are marked as resends. */
  byte unlogged        /* The replies that the primary keeps in memory for this path. */
};

typedef Endpoint {
  byte attempt_count;
  byte streams[SHARDS];   /* 1 + the path of the current stream, or 0. */
  byte sent[SHARDS];      /* The requests that the current stream has taken. */
  byte slot_paths[2];     /* 1 + the highest path on which it has sent a request of each slot. */
  byte received;
  byte resent;            /* An earlier path may have sent these. */
  byte uncommitted;       /* These outcomes wait for their shard's next commit. */
  byte acknowledged;      /* The requests whose replies the router has passed on. */
  byte abandoned;
  byte outcomes[REQUESTS]
};

Log logs[SHARDS];
Log committed_logs[SHARDS];
Path paths[PATHS];
Endpoint endpoints[GENERATIONS];
byte request_slots;      /* Bit i is the slot of request i. */
byte request_clients;    /* Bit i is its client. */
byte wide_requests;      /* These may use both slots, as a script can, if one shard has both. */
byte generation;
byte issued_count;
byte answered;
byte unapplied_replies;  /* The client was told that these changed nothing. */
byte timed_out;
byte move_count, failover_count, expiry_count;
hidden byte loop_index, request_set, outcome;

#define BIT(position) (1 << (position))
#define CONTAINS(set, position) (((set) >> (position)) & 1)
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define BEFORE(request) (BIT(request) - 1)
#define ALL BEFORE(REQUESTS)
#define SLOT_OF(request) CONTAINS(request_slots, request)
#define REQUESTS_OF_SLOT(slot) ((slot) -> request_slots : ALL & ~request_slots)
#define SAME_CLIENT(request) \
  (CONTAINS(request_clients, request) -> request_clients : ALL & ~request_clients)
/* The requests of the same client and slot. */
#define SAME_SLOT(request) (REQUESTS_OF_SLOT(SLOT_OF(request)) & SAME_CLIENT(request))
#ifdef TOTAL_ORDER
#define ORDERED_WITH(request) SAME_CLIENT(request)
#else
#define ORDERED_WITH(request) SAME_SLOT(request)
#endif
/* The requests of the same client that `request` can affect or observe on its own shard. */
#define CONFLICTING(request) \
  (ORDERED_WITH(request) | \
   (SAME_CLIENT(request) & (CONTAINS(wide_requests, request) -> ALL : wide_requests)))
/* An endpoint marks a request if it, or an unacknowledged earlier one of its client, is wide. */
#ifdef BUG_CARRY_ONLY_OWN_SLOT
#define FOLLOWS_ALL_SLOTS false
#elif defined(BUG_MARK_ONLY_WIDE_REQUEST)
#define FOLLOWS_ALL_SLOTS CONTAINS(wide_requests, request)
#else
#define FOLLOWS_ALL_SLOTS \
  ((wide_requests & SAME_CLIENT(request) & BEFORE(request + 1) & ~E.acknowledged) != 0)
#endif
#define FOLLOWED_REQUESTS (FOLLOWS_ALL_SLOTS -> SAME_CLIENT(request) : ORDERED_WITH(request))
#define APPLIED (logs[0].applied | logs[1].applied)
#define HAS_OUTCOME(endpoint, request) \
  (endpoints[endpoint].outcomes[request] != PENDING && \
   !CONTAINS(endpoints[endpoint].uncommitted, request))
#define IS_NEXT_REPLY \
  (request < issued_count && (SAME_CLIENT(request) & ~answered & BEFORE(request + 1)) == BIT(request))
#define CAN_TIME_OUT (TIMEOUTS && timed_out == 0)

inline copy_log(target, source) {
  target.slots = source.slots;
  target.applied = source.applied;
  target.fence = source.fence;
  target.abandoned = source.abandoned;
  target.highest_stamp = source.highest_stamp;
  target.floors[0] = source.floors[0];
  target.floors[1] = source.floors[1];
  target.horizon = source.horizon;
  target.receipts = source.receipts;
  target.omitted = source.omitted;
  target.carried = source.carried
}

/* The router. */

#define E endpoints[generation]

inline issue_request() {
  E.received = E.received | BIT(issued_count);
  issued_count++
}

inline answer_client() {
  outcome = E.outcomes[request];
  if
  :: outcome == LOGGED ->
     assert(CONTAINS(committed_logs[0].applied | committed_logs[1].applied, request))
  :: outcome == UNLOGGED || outcome == REFUSED ->
     assert(!CONTAINS(APPLIED, request));
     unapplied_replies = unapplied_replies | BIT(request)
  :: else
  fi;
#if !defined(DENIALS) && !defined(LARGE_REPLIES) && !defined(FULL_TABLE)
  assert(outcome != REFUSED || expiry_count > 0);
#endif
  assert(outcome != UNCERTAIN || expiry_count > 0 || CONTAINS(timed_out, request));
  answered = answered | BIT(request)
}

/* The set stands for an end stamp and the pending stamps below it. */
inline acknowledge_replies() {
#ifdef BUG_ACKNOWLEDGE_PENDING_REQUEST
  E.acknowledged = answered | (answered >> 1)
#else
  E.acknowledged = answered
#endif
}

inline time_out_in_router() {
  timed_out = timed_out | BIT(request);
  answered = answered | BIT(request)
}

/* The endpoint's last acknowledgement is the last one that it got from the router. */
inline change_endpoint() {
#ifdef BUG_ACKNOWLEDGE_ALL_WHEN_LINK_ENDS
  E.acknowledged = E.received;
#endif
  generation++;
  E.received = BEFORE(issued_count) & ~answered;
  E.resent = E.received;
  E.acknowledged = answered
}

#undef E

/* An endpoint. One that the router has left keeps running. Its map may name any shard at any time. */

#define E endpoints[endpoint]

inline discard_uncommitted_outcomes() {
  request_set = E.sent[shard] & E.uncommitted;
  E.uncommitted = E.uncommitted & ~request_set;
  for (loop_index : 0 .. REQUESTS - 1) {
    E.outcomes[loop_index] = (CONTAINS(request_set, loop_index) -> PENDING : E.outcomes[loop_index])
  };
  loop_index = 0
}

inline end_stream() {
  discard_uncommitted_outcomes();
  E.resent = E.resent | E.sent[shard];
  E.sent[shard] = 0;
  E.streams[shard] = 0
}

inline open_stream() {
  paths[endpoint * ATTEMPTS + E.attempt_count].shard = shard;
  E.attempt_count++;
  E.streams[shard] = endpoint * ATTEMPTS + E.attempt_count
}

#define P paths[E.streams[shard] - 1]

inline send_request() {
  E.sent[shard] = E.sent[shard] | BIT(request);
  E.slot_paths[SLOT_OF(request)] = MAX(E.slot_paths[SLOT_OF(request)], E.streams[shard]);
  P.in_flight = P.in_flight | (P.state == CLOSED -> 0 : BIT(request));
  P.resends = P.resends | (P.in_flight & E.resent & BIT(request))
}

/* The stream continues, and may still deliver the request. */
inline time_out_in_endpoint() {
  timed_out = timed_out | BIT(request);
  E.outcomes[request] = UNCERTAIN;
#ifndef BUG_TIME_OUT_WITHOUT_ABANDONING
  E.abandoned = MAX(E.abandoned, E.slot_paths[SLOT_OF(request)])
#endif
}

/* `earlier` cannot execute after `request`, whatever fails, and its reply cannot be lost. */
#ifdef BUG_SEND_BEHIND_UNSTORED_REPLY
#define IS_STORED(earlier) HAS_OUTCOME(endpoint, earlier)
#else
#define IS_STORED(earlier) (HAS_OUTCOME(endpoint, earlier) && E.outcomes[earlier] == LOGGED)
#endif
#define PRECEDES(earlier) \
  (earlier >= request || !CONTAINS(FOLLOWED_REQUESTS, earlier) || \
   CONTAINS(E.acknowledged, earlier) || IS_STORED(earlier) || \
   CONTAINS(E.sent[shard], earlier))
#define IS_UNANSWERED \
  (CONTAINS(E.received & ~E.acknowledged, request) && E.outcomes[request] == PENDING)
#define IS_UNSENT (IS_UNANSWERED && !CONTAINS(E.sent[0] | E.sent[1], request))
#ifdef BUG_SEND_ON_LOWER_PATH
#define IS_PATH_HIGH_ENOUGH true
#else
#define IS_PATH_HIGH_ENOUGH (E.streams[shard] >= E.slot_paths[SLOT_OF(request)])
#endif
/* Without moves, every endpoint has the right map. */
#define CAN_SEND \
  (E.streams[shard] != 0 && (MOVES > 0 || CONTAINS(logs[shard].slots, SLOT_OF(request))) && \
   IS_UNSENT && IS_PATH_HIGH_ENOUGH && PRECEDES(0) && PRECEDES(1))
#ifdef BUG_REFUSE_RESEND_IN_ENDPOINT
#define CAN_REFUSE IS_UNSENT
#else
#define CAN_REFUSE (IS_UNSENT && !CONTAINS(E.resent, request))
#endif

#undef P

/* A shard's primary. It finds a resend in the committed table. */

#define L logs[shard]
#define C committed_logs[shard]
#define P paths[path]
#define IS_RESEND CONTAINS(P.resends, request)

inline close_stream(closed_path) {
  paths[closed_path].state = CLOSED;
  paths[closed_path].in_flight = 0;
  paths[closed_path].resends = 0;
  paths[closed_path].unlogged = 0
}

inline close_started_streams() {
  for (loop_index : 0 .. PATHS - 1) {
    if
    :: paths[loop_index].shard == shard && paths[loop_index].state != NEW -> close_stream(loop_index)
    :: else
    fi
  };
  loop_index = 0
}

inline log_fence() {
  P.state = FENCING;
#ifndef BUG_FORGET_FLOOR
  L.floors[0] = (L.fence == 0 -> L.horizon : L.floors[0]);
  L.floors[1] = (L.fence == 0 -> L.horizon : L.floors[1]);
#endif
  L.fence = MAX(L.fence, path + 1);
  L.highest_stamp = MAX(L.highest_stamp, request + 1);
#ifdef BUG_SKIP_FENCE_COMMIT
  P.state = OPEN
#endif
}

#ifdef BUG_ACCEPT_OLDER_PATH
#define IS_FENCED false
#else
#define IS_FENCED (path + 1 < L.fence)
#endif
#ifdef BUG_RESEND_ABOVE_HIGHEST_STAMP
#define NEEDS_FENCE (P.state == NEW)
#else
#define NEEDS_FENCE (P.state == NEW || (IS_RESEND && request + 1 > L.highest_stamp))
#endif
#ifdef BUG_EXECUTE_BEFORE_LOGGED_REQUEST
#define LATER_REQUESTS 0
#elif defined(BUG_ORDER_ACROSS_CLIENTS)
#define LATER_REQUESTS (REQUESTS_OF_SLOT(SLOT_OF(request)) & ~BEFORE(request))
#else
#define LATER_REQUESTS (ORDERED_WITH(request) & ~BEFORE(request))
#endif

#ifdef FULL_TABLE
/* The table has space for one receipt. */
#define IS_FULL (L.receipts != 0)
#else
#define IS_FULL false
#endif

/* `result` is what executing the request would give. */
inline execute_request(result, can_carry) {
  request_set = CONFLICTING(request) & ~BEFORE(request + 1);
  request_set = (CONTAINS(timed_out, request) -> request_set & SAME_SLOT(request) : request_set);
  assert(result == REFUSED || (APPLIED & request_set) == 0);
  outcome = result;
  if
  :: result == LOGGED ->
     assert(!CONTAINS(APPLIED | unapplied_replies, request));
     L.applied = L.applied | BIT(request);
#ifdef BUG_OMIT_RECEIPT_IN_FULL_TABLE
     L.receipts = L.receipts | (IS_FULL -> 0 : BIT(request));
#else
     L.receipts = L.receipts | BIT(request);
#endif
     L.highest_stamp = MAX(L.highest_stamp, request + 1);
#ifndef BUG_CARRY_NO_REPLY
     L.carried = L.carried | (can_carry -> P.unlogged & FOLLOWED_REQUESTS : 0)
#endif
  :: else -> P.unlogged = P.unlogged | BIT(request)
  fi
}

inline answer_request(result, can_carry) {
  if
  :: IS_RESEND && CONTAINS(C.receipts, request) ->
     outcome = (CONTAINS(C.omitted, request) -> UNCERTAIN : LOGGED)
  :: IS_RESEND && CONTAINS(C.carried & ~C.receipts, request) -> outcome = UNLOGGED
  :: else ->
     if
     :: request < L.floors[SLOT_OF(request)] ->
#ifdef BUG_REFUSE_EXPIRED_RESEND
        outcome = REFUSED
#else
        outcome = (IS_RESEND -> UNCERTAIN : REFUSED)
#endif
     :: request >= L.floors[SLOT_OF(request)] && IS_RESEND && (C.receipts & LATER_REQUESTS) != 0 ->
        outcome = REFUSED
#ifdef BUG_OMIT_RECEIPT_IN_FULL_TABLE
     :: else -> execute_request(result, can_carry)
#else
     :: else -> execute_request((result == LOGGED && IS_FULL -> REFUSED : result), can_carry)
#endif
     fi
  fi;
  if
  :: E.streams[shard] == path + 1 && E.outcomes[request] == PENDING ->
     E.outcomes[request] = outcome;
     E.uncommitted = E.uncommitted | (L.applied & ~C.applied & BIT(request))
  :: else
  fi;
  P.in_flight = P.in_flight & ~BIT(request);
  P.resends = P.resends & ~BIT(request)
}

inline handle_request(result, can_carry) {
  if
  :: IS_FENCED || (IS_RESEND && path + 1 <= C.abandoned) -> close_stream(path)
  :: else ->
     if
     :: !CONTAINS(L.slots, SLOT_OF(request)) ->
#ifdef BUG_CONTINUE_AFTER_REDIRECT
        P.in_flight = P.in_flight & ~BIT(request)
#else
        close_stream(path)
#endif
     :: CONTAINS(L.slots, SLOT_OF(request)) && NEEDS_FENCE -> log_fence()
     :: else -> answer_request(result, can_carry)
     fi
  fi
}

/* It may overtake the stream's requests. */
inline handle_acknowledgement() {
  L.abandoned = MAX(L.abandoned, E.abandoned);
  L.receipts = L.receipts & ~E.acknowledged;
  L.omitted = L.omitted & L.receipts;
  L.carried = L.carried & ~E.acknowledged
}

inline commit_log(log_index) {
  copy_log(committed_logs[log_index], logs[log_index]);
  for (loop_index : 0 .. generation) {
    endpoints[loop_index].uncommitted =
        endpoints[loop_index].uncommitted & ~endpoints[loop_index].sent[log_index]
  };
  for (loop_index : 0 .. PATHS - 1) {
    paths[loop_index].state =
        (paths[loop_index].shard == log_index && paths[loop_index].state == FENCING ->
             OPEN : paths[loop_index].state)
  };
  loop_index = 0
}

inline fail_over() {
  failover_count++;
  copy_log(L, C);
  for (endpoint : 0 .. generation) {
    discard_uncommitted_outcomes()
  };
  endpoint = 0;
#ifndef BUG_KEEP_STREAM_ACROSS_TERMS
  close_started_streams()
#endif
}

inline expire_entry() {
#ifndef BUG_EXPIRE_WITHOUT_HORIZON
  L.horizon = MAX(MAX(L.horizon, L.highest_stamp), MAX(L.floors[0], L.floors[1]));
#endif
  L.fence = 0;
  L.abandoned = 0;
  L.highest_stamp = 0;
  L.floors[0] = 0;
  L.floors[1] = 0;
  L.receipts = 0;
  L.omitted = 0;
  L.carried = 0;
  close_started_streams()
}

#define T logs[1 - shard]
#define FLOOR_OF(log, slot) (log.fence == 0 -> log.horizon : log.floors[slot])

#ifdef TOTAL_ORDER
#define MOVED_RECEIPTS ALL
#else
#define MOVED_RECEIPTS request_set
#endif

/* The source freezes the slot and commits. Its last transfer has the slot's receipts. */
inline move_slot(slot) {
  move_count++;
  request_set = REQUESTS_OF_SLOT(slot);
#ifndef BUG_MOVE_WITHOUT_HORIZON
  T.floors[1 - slot] = (T.fence + L.fence == 0 -> 0 : FLOOR_OF(T, 1 - slot));
  T.floors[slot] = (T.fence + L.fence == 0 -> 0 : FLOOR_OF(L, slot));
  T.horizon = MAX(T.horizon, L.horizon);
#endif
#ifdef BUG_MOVE_WITHOUT_FENCE
  T.fence = MAX(T.fence, L.fence > 0);
#else
  T.fence = MAX(T.fence, L.fence);
#endif
  T.abandoned = MAX(T.abandoned, L.abandoned);
  T.highest_stamp = MAX(T.highest_stamp, L.highest_stamp);
#ifndef BUG_MOVE_WITHOUT_RECEIPTS
  T.omitted = T.omitted | (L.receipts & MOVED_RECEIPTS & ~T.receipts & (L.omitted | ~request_set));
#ifndef BUG_KEEP_RECEIPT_WITHOUT_REPLY
  T.omitted = T.omitted & ~(L.receipts & ~L.omitted & request_set);
#endif
  T.receipts = T.receipts | (L.receipts & MOVED_RECEIPTS);
  T.carried = T.carried | (L.carried & MOVED_RECEIPTS);
#endif
  T.applied = T.applied | (L.applied & request_set);
  T.slots = T.slots | BIT(slot);
  L.applied = L.applied & ~request_set;
  L.slots = L.slots & ~BIT(slot);
  commit_log(0);
  commit_log(1)
}

/* Only the requests of one client keep their order on a stream. */
#define CAN_HANDLE \
  (P.state != FENCING && (P.in_flight & SAME_CLIENT(request) & BEFORE(request + 1)) == BIT(request))
/* A reply that is carried after its slot has moved would not reach the new owner. */
#ifdef BUG_CARRY_REPLY_OF_MOVED_SLOT
#define CAN_CARRY true
#else
#define CAN_CARRY \
  ((P.unlogged & FOLLOWED_REQUESTS & ~E.acknowledged & \
    (CONTAINS(L.slots, 1 - SLOT_OF(request)) -> 0 : ~SAME_SLOT(request))) == 0)
#endif
#ifdef BUG_ACKNOWLEDGE_WITHOUT_FENCE
#define CAN_ACKNOWLEDGE (path % ATTEMPTS < E.attempt_count && P.state != CLOSED)
#else
#define CAN_ACKNOWLEDGE (P.state == OPEN)
#endif

active proctype run_system() {
  byte endpoint, path, shard, request;
  atomic {
    select(request_slots : 0 .. ALL);
    select(request_clients : 0 .. (CLIENTS - 1) * ALL);
    request_slots = request_slots & ~1;  /* The slots and the clients are symmetric. */
    request_clients = request_clients & ~1;
#ifdef WIDE_REQUESTS
    select(wide_requests : 0 .. ALL);
    logs[0].slots = 3;
#else
    logs[0].slots = 1;
    logs[1].slots = 2;
#endif
    commit_log(0);
    commit_log(1)
  };
  do
  :: atomic {
       if
       :: d_step { issued_count < REQUESTS -> issue_request() }
       :: acknowledge_replies()
       :: d_step { generation + 1 < GENERATIONS -> change_endpoint() }
       :: select(request : 0 .. REQUESTS - 1);
          if
          :: d_step { IS_NEXT_REPLY && HAS_OUTCOME(generation, request) -> answer_client() }
          :: d_step {
               IS_NEXT_REPLY && CAN_TIME_OUT && generation + 1 < GENERATIONS ->
               time_out_in_router();
#ifndef BUG_TIME_OUT_IN_SAME_GENERATION
               change_endpoint()
#endif
             }
          :: skip
          fi
       :: select(endpoint : 0 .. generation);
          select(shard : 0 .. SHARDS - 1);
          if
          :: d_step { E.attempt_count < ATTEMPTS -> end_stream(); open_stream() }
          :: d_step { MOVES > 0 -> end_stream() }
          :: select(request : 0 .. REQUESTS - 1);
             if
             :: d_step { CAN_SEND -> send_request() }
             :: d_step {
                  CAN_TIME_OUT && IS_UNANSWERED && CONTAINS(E.sent[shard], request) ->
                  time_out_in_endpoint()
                }
#ifdef DENIALS
             :: CAN_REFUSE -> E.outcomes[request] = REFUSED
#endif
             :: skip
             fi
          fi
       :: select(shard : 0 .. SHARDS - 1);
          if
          :: d_step { commit_log(shard) }
          :: d_step { failover_count < FAILOVERS -> fail_over() }
          :: d_step { expiry_count < EXPIRIES && L.fence != 0 -> expiry_count++; expire_entry() }
#ifdef BUG_EXPIRE_ORIGIN_OF_FULL_TABLE
          :: d_step { IS_FULL -> expire_entry() }
#endif
          :: d_step { move_count < MOVES && CONTAINS(L.slots, 0) -> move_slot(0) }
          :: d_step { move_count < MOVES && CONTAINS(L.slots, 1) -> move_slot(1) }
          fi
       :: select(path : 0 .. PATHS - 1);
          endpoint = path / ATTEMPTS;
          shard = P.shard;
          if
          :: d_step {
               CAN_ACKNOWLEDGE && !IS_FENCED && ((L.receipts | L.carried) & E.acknowledged) != 0 ->
               handle_acknowledgement()
             }
          :: select(request : 0 .. REQUESTS - 1);
             if
             :: d_step { CAN_HANDLE && CAN_CARRY -> handle_request(LOGGED, true) }
             :: d_step { CAN_HANDLE -> handle_request(UNLOGGED, true) }
#ifdef DENIALS
             :: d_step { CAN_HANDLE -> handle_request(REFUSED, true) }
#endif
#ifdef LARGE_REPLIES
             :: d_step { CAN_HANDLE -> handle_request(LOGGED, false) }
#endif
             :: !CAN_HANDLE
             fi
          fi
       fi;
       endpoint = 0;
       path = 0;
       shard = 0;
       request = 0
     }
  od
}
