/*
 * One connection's requests, resent exactly once by a router and by endpoints that hold no copy of
 * the shards. spec/outcomes.md has the protocol, the parameters and the simplifications.
 */

#define SHARDS 2
#define PATHS (GENERATIONS * ATTEMPTS)

/* Outcomes. */
#define PENDING 0
#define LOGGED 1     /* Executed, with a record. */
#define UNLOGGED 2   /* Executed without a record, like a read or a pop of an empty list. */
#define REFUSED 3
#define UNCERTAIN 4

/* What a shard's log determines. Request sets have one bit for each request. */
typedef Log {
  byte slots;
  byte applied;        /* The requests that have changed the data. Only assertions read it. */
  byte fence;          /* 1 + the origin's highest path, or 0 if the shard has no entry for it. */
  byte highest_stamp;  /* The stamp of request i is i + 1. */
  byte floor;          /* The horizon at the entry's creation. */
  byte horizon;        /* The highest stamp of any entry that has expired. */
  byte receipts;
  byte carried         /* The requests without a record whose replies are in receipts. */
};

typedef Path {
  byte owners;         /* Bit s is the shard to which it sends slot s. */
  byte stamp;          /* No earlier path has a request with a higher one. */
  byte sent;
  byte in_flight;
  byte unlogged;       /* The replies that the primaries keep in memory for this path. */
  byte acknowledged;   /* The requests whose replies the router has passed on. */
  byte opened_shards;
  byte closed_shards
};

typedef Endpoint {
  byte attempt;
  byte received;
  byte resent;         /* An earlier path may have sent these. */
  byte uncommitted;    /* These outcomes wait for their shard's next commit. */
  byte outcomes[REQUESTS]
};

Log logs[SHARDS];
Log committed_logs[SHARDS];
Path paths[PATHS];
Endpoint endpoints[GENERATIONS];
byte request_slots;    /* Bit i is the slot of request i. */
byte generation;
byte issued_count;
byte answered_count;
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
#define SAME_SLOT(request) REQUESTS_OF_SLOT(SLOT_OF(request))
#ifdef TOTAL_ORDER
#define ORDERED_WITH(request) ALL
#else
#define ORDERED_WITH(request) SAME_SLOT(request)
#endif
#define CURRENT_PATH(endpoint) ((endpoint) * ATTEMPTS + endpoints[endpoint].attempt)
#define IS_STARTED(path) ((path) / ATTEMPTS <= generation && (path) <= CURRENT_PATH((path) / ATTEMPTS))
#define TARGET(path, request) CONTAINS(paths[path].owners, SLOT_OF(request))
#define REQUESTS_TO(path, shard) \
  ((CONTAINS(paths[path].owners, 0) == (shard) -> REQUESTS_OF_SLOT(0) : 0) | \
   (CONTAINS(paths[path].owners, 1) == (shard) -> REQUESTS_OF_SLOT(1) : 0))
#define APPLIED (logs[0].applied | logs[1].applied)
#define HAS_OUTCOME(endpoint, request) \
  (endpoints[endpoint].outcomes[request] != PENDING && \
   !CONTAINS(endpoints[endpoint].uncommitted, request))

inline copy_log(target, source) {
  target.slots = source.slots;
  target.applied = source.applied;
  target.fence = source.fence;
  target.highest_stamp = source.highest_stamp;
  target.floor = source.floor;
  target.horizon = source.horizon;
  target.receipts = source.receipts;
  target.carried = source.carried
}

/* Discards those in `request_set`. */
inline discard_uncommitted_outcomes() {
  request_set = request_set & endpoints[endpoint].uncommitted;
  endpoints[endpoint].uncommitted = endpoints[endpoint].uncommitted & ~request_set;
  for (loop_index : 0 .. REQUESTS - 1) {
    endpoints[endpoint].outcomes[loop_index] =
        (CONTAINS(request_set, loop_index) -> PENDING : endpoints[endpoint].outcomes[loop_index])
  }
}

/* The router. */

#define E endpoints[generation]

inline issue_request() {
  E.received = E.received | BIT(issued_count);
  issued_count++
}

inline answer_client() {
  outcome = E.outcomes[answered_count];
  if
  :: outcome == LOGGED ->
     assert(CONTAINS(committed_logs[0].applied | committed_logs[1].applied, answered_count))
  :: outcome == UNLOGGED || outcome == REFUSED ->
     assert(!CONTAINS(APPLIED, answered_count));
     unapplied_replies = unapplied_replies | BIT(answered_count)
  :: else
  fi;
#if !defined(DENIALS) && !defined(LARGE_REPLIES)
  assert(outcome != REFUSED || expiry_count > 0);
#endif
  assert(outcome != UNCERTAIN || expiry_count > 0 || CONTAINS(timed_out, answered_count));
  answered_count++
}

inline time_out_in_router() {
  timed_out = timed_out | BIT(answered_count);
  answered_count++
}

inline change_endpoint(new_owners) {
  generation++;
  E.received = BEFORE(issued_count) & ~BEFORE(answered_count);
  E.resent = E.received;
  paths[CURRENT_PATH(generation)].owners = new_owners;
  paths[CURRENT_PATH(generation)].stamp = issued_count;
  paths[CURRENT_PATH(generation)].acknowledged = BEFORE(answered_count)
}

#undef E

/* An endpoint. One that the router has left keeps running. */

#define E endpoints[endpoint]
#define P paths[CURRENT_PATH(endpoint)]

inline change_path(new_owners) {
  request_set = ALL;
  discard_uncommitted_outcomes();
  E.resent = E.resent | P.sent;
  request_set = P.acknowledged;
  E.attempt++;
  P.owners = new_owners;
  P.acknowledged = request_set;
  for (loop_index : 0 .. REQUESTS - 1) {
    P.stamp = (CONTAINS(E.received, loop_index) -> loop_index + 1 : P.stamp)
  };
  loop_index = 0
}

/* `earlier` cannot execute after `request`, whatever fails, and its reply cannot be lost. */
#ifdef BUG_SEND_BEHIND_UNSTORED_REPLY
#define IS_STORED(earlier) HAS_OUTCOME(endpoint, earlier)
#else
#define IS_STORED(earlier) (HAS_OUTCOME(endpoint, earlier) && E.outcomes[earlier] == LOGGED)
#endif
#define PRECEDES(earlier) \
  (earlier >= request || !CONTAINS(ORDERED_WITH(request), earlier) || \
   CONTAINS(P.acknowledged, earlier) || IS_STORED(earlier) || \
   (CONTAINS(P.sent & SAME_SLOT(request), earlier) && !CONTAINS(timed_out, earlier)))
#define IS_UNSENT \
  (CONTAINS(E.received & ~P.sent & ~P.acknowledged, request) && E.outcomes[request] == PENDING)
#define CAN_SEND (IS_UNSENT && PRECEDES(0) && PRECEDES(1))
#ifdef BUG_REFUSE_RESEND_IN_ENDPOINT
#define CAN_REFUSE IS_UNSENT
#else
#define CAN_REFUSE (IS_UNSENT && !CONTAINS(E.resent, request))
#endif

/* A shard's primary. */

#define L logs[shard]
#define STREAM_IS_OPEN (IS_STARTED(path) && !CONTAINS(paths[path].closed_shards, shard))
#define NEXT_IN_FLIGHT (paths[path].in_flight & REQUESTS_TO(path, shard))

inline close_stream(closed_path) {
  paths[closed_path].closed_shards = paths[closed_path].closed_shards | BIT(shard);
  paths[closed_path].in_flight = paths[closed_path].in_flight & ~REQUESTS_TO(closed_path, shard)
}

inline raise_fence() {
  paths[path].opened_shards = paths[path].opened_shards | BIT(shard);
#ifndef BUG_FORGET_FLOOR
  L.floor = (L.fence == 0 -> L.horizon : L.floor);
#endif
  L.fence = MAX(L.fence, path + 1);
#ifndef BUG_FENCE_WITHOUT_STAMP
  L.highest_stamp = MAX(L.highest_stamp, paths[path].stamp)
#endif
}

#ifdef BUG_ACCEPT_OLDER_PATH
#define IS_FENCED false
#else
#define IS_FENCED (path + 1 < L.fence)
#endif
#ifdef BUG_EXECUTE_BEFORE_LOGGED_REQUEST
#define PRECEDES_RECEIPT false
#else
#define PRECEDES_RECEIPT ((L.receipts & SAME_SLOT(request) & ~BEFORE(request)) != 0)
#endif

/* `result` is what executing the request would give. */
inline execute_request(result, can_carry) {
  request_set = ORDERED_WITH(request) & ~BEFORE(request + 1);
  request_set = (CONTAINS(timed_out, request) -> request_set & SAME_SLOT(request) : request_set);
  assert(result == REFUSED || (APPLIED & request_set) == 0);
  outcome = result;
  if
  :: result == LOGGED ->
     assert(!CONTAINS(APPLIED | unapplied_replies, request));
     L.applied = L.applied | BIT(request);
     L.receipts = L.receipts | BIT(request);
     L.highest_stamp = MAX(L.highest_stamp, request + 1);
#ifndef BUG_CARRY_NO_REPLY
     L.carried = L.carried | (can_carry -> paths[path].unlogged & SAME_SLOT(request) : 0)
#endif
  :: result == UNLOGGED -> paths[path].unlogged = paths[path].unlogged | BIT(request)
  :: else
  fi
}

inline handle_request(result, can_carry) {
  paths[path].in_flight = paths[path].in_flight & ~BIT(request);
  outcome = PENDING;
  if
  :: IS_FENCED -> close_stream(path)
  :: !IS_FENCED && !CONTAINS(L.slots, SLOT_OF(request)) ->
#ifdef BUG_CONTINUE_AFTER_REDIRECT
     skip
#else
     close_stream(path)
#endif
  :: else ->
     raise_fence();
     if
     :: CONTAINS(L.receipts, request) -> outcome = LOGGED
     :: CONTAINS(L.carried & ~L.receipts, request) -> outcome = UNLOGGED
     :: else ->
        if
        :: request < L.floor ->
#ifdef BUG_REFUSE_EXPIRED_RESEND
           outcome = REFUSED
#else
           outcome = (CONTAINS(endpoints[path / ATTEMPTS].resent, request) -> UNCERTAIN : REFUSED)
#endif
        :: request >= L.floor && PRECEDES_RECEIPT -> outcome = REFUSED
        :: else -> execute_request(result, can_carry)
        fi
     fi
  fi;
  if
  :: path == CURRENT_PATH(path / ATTEMPTS) && outcome != PENDING ->
     endpoints[path / ATTEMPTS].outcomes[request] = outcome;
     request_set = BIT(request);
#ifdef BUG_REPLY_BEFORE_FENCE_COMMITS
     request_set = (L.applied == committed_logs[shard].applied -> 0 : request_set);
#endif
     endpoints[path / ATTEMPTS].uncommitted = endpoints[path / ATTEMPTS].uncommitted | request_set
  :: else
  fi
}

inline handle_acknowledgement() {
#ifndef BUG_ACKNOWLEDGE_WITHOUT_FENCE
  raise_fence();
#endif
  L.receipts = L.receipts & ~paths[path].acknowledged;
  L.carried = L.carried & ~paths[path].acknowledged
}

inline commit_log(log_index) {
  copy_log(committed_logs[log_index], logs[log_index]);
  for (loop_index : 0 .. generation) {
    endpoints[loop_index].uncommitted =
        endpoints[loop_index].uncommitted & ~REQUESTS_TO(CURRENT_PATH(loop_index), log_index)
  };
  loop_index = 0
}

inline fail_over() {
  failover_count++;
  copy_log(L, committed_logs[shard]);
  for (endpoint : 0 .. generation) {
    request_set = REQUESTS_TO(CURRENT_PATH(endpoint), shard);
    discard_uncommitted_outcomes()
  };
#ifndef BUG_KEEP_STREAM_ACROSS_TERMS
  for (loop_index : 0 .. PATHS - 1) {
    if
    :: CONTAINS(paths[loop_index].opened_shards, shard) -> close_stream(loop_index)
    :: else
    fi
  };
#endif
  loop_index = 0
}

inline expire_entry() {
  expiry_count++;
#ifndef BUG_EXPIRE_WITHOUT_HORIZON
  L.horizon = MAX(L.horizon, MAX(L.highest_stamp, L.floor));
#endif
  L.fence = 0;
  L.highest_stamp = 0;
  L.floor = 0;
  L.receipts = 0;
  L.carried = 0
}

#define T logs[1 - shard]
#define FLOOR_OF(log) (log.fence == 0 -> log.horizon : log.floor)

/* The source freezes the slot and commits. Its last transfer has the slot's receipts. */
inline move_slot(slot) {
  move_count++;
  request_set = REQUESTS_OF_SLOT(slot);
#ifndef BUG_MOVE_WITHOUT_HORIZON
  T.floor = (T.fence + L.fence == 0 -> 0 : MAX(FLOOR_OF(T), FLOOR_OF(L)));
  T.horizon = MAX(T.horizon, L.horizon);
#endif
#ifdef BUG_MOVE_WITHOUT_FENCE
  T.fence = MAX(T.fence, L.fence > 0);
#else
  T.fence = MAX(T.fence, L.fence);
#endif
  T.highest_stamp = MAX(T.highest_stamp, L.highest_stamp);
#ifndef BUG_MOVE_WITHOUT_RECEIPTS
  T.receipts = T.receipts | (L.receipts & request_set);
  T.carried = T.carried | (L.carried & request_set);
#endif
  T.applied = T.applied | (L.applied & request_set);
  T.slots = T.slots | BIT(slot);
  L.receipts = L.receipts & ~request_set;
  L.carried = L.carried & ~request_set;
  L.applied = L.applied & ~request_set;
  L.slots = L.slots & ~BIT(slot);
  commit_log(0);
  commit_log(1)
}

#define CAN_TIME_OUT (TIMEOUTS && timed_out == 0 && answered_count < issued_count)
#define CAN_HANDLE (STREAM_IS_OPEN && (NEXT_IN_FLIGHT & BEFORE(request + 1)) == BIT(request))

/* Without moves, every path has the right map. */
inline select_owners() {
#if MOVES > 0
  select(owners : 0 .. 3);
  skip
#else
  owners = 2
#endif
}

active proctype run_system() {
  byte endpoint, path, shard, request, owners;
  atomic {
    select(request_slots : 0 .. ALL);
    request_slots = request_slots & ~1;  /* The slots are symmetric. */
    logs[0].slots = 1;
    logs[1].slots = 2;
    commit_log(0);
    commit_log(1);
    select_owners();
    paths[0].owners = owners;
    owners = 0
  };
  do
  :: atomic {
       if
       :: d_step { issued_count < REQUESTS -> issue_request() }
       :: d_step {
            answered_count < issued_count && HAS_OUTCOME(generation, answered_count) ->
            answer_client()
          }
       :: paths[CURRENT_PATH(generation)].acknowledged = BEFORE(answered_count)
       :: generation + 1 < GENERATIONS ->
          if
          :: CAN_TIME_OUT -> time_out_in_router()
          :: skip
          fi;
          select_owners();
          change_endpoint(owners)
#ifdef BUG_TIME_OUT_ON_SAME_PATH
       :: CAN_TIME_OUT -> time_out_in_router()
#endif
       :: select(endpoint : 0 .. generation);
          if
          :: E.attempt + 1 < ATTEMPTS -> select_owners(); d_step { change_path(owners) }
          :: select(request : 0 .. REQUESTS - 1);
             if
             :: CAN_SEND ->
                P.sent = P.sent | BIT(request);
                P.in_flight = P.in_flight | BIT(request)
#ifdef DENIALS
             :: CAN_REFUSE -> E.outcomes[request] = REFUSED
#endif
             :: else
             fi
          fi
       :: select(shard : 0 .. SHARDS - 1);
          if
          :: d_step { commit_log(shard) }
          :: d_step { failover_count < FAILOVERS -> fail_over() }
          :: d_step { expiry_count < EXPIRIES && L.fence != 0 -> expire_entry() }
          :: d_step { move_count < MOVES && CONTAINS(L.slots, 0) -> move_slot(0) }
          :: d_step { move_count < MOVES && CONTAINS(L.slots, 1) -> move_slot(1) }
          :: select(path : 0 .. PATHS - 1);
             if
             :: d_step {
                  STREAM_IS_OPEN && !IS_FENCED && (NEXT_IN_FLIGHT & paths[path].acknowledged) == 0 &&
                      ((L.receipts | L.carried) & paths[path].acknowledged) != 0 ->
                  handle_acknowledgement()
                }
             :: select(request : 0 .. REQUESTS - 1);
                if
                :: d_step { CAN_HANDLE -> handle_request(LOGGED, true) }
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
          fi
       fi;
       endpoint = 0;
       path = 0;
       shard = 0;
       request = 0;
       owners = 0
     }
  od
}
