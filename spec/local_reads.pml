/*
 * Local reads, while one machine's elapsed-time clock is arbitrary. local-reads.md explains the
 * parameters and the simplifications.
 *
 * A primary appends records, a gateway releases early replies, a successor takes over, and a holder
 * answers one read of one key. The property: that read shows every change of the key that any client
 * knew of when the read arrived.
 */

/* Each of the three parties has a machine of its own, and a second machine's clock. */
#define PRIMARY 0
#define HOLDER 2
#define SUCCESSOR 4
#define MACHINES 6
byte faulty_machine;

/* Both count down from TICKS to 0. `machine` has the first, and the next machine the second. */
typedef Timers { byte first; byte second };

#define START(timers) timers.first = TICKS; timers.second = TICKS
#define TICK_ONE(timer, machine) timer = (timer > 0 && faulty_machine != (machine) -> timer - 1 : timer)
#define TICK(timers, machine) TICK_ONE(timers.first, machine); TICK_ONE(timers.second, machine + 1)
#define JUMP(timers, machine) \
  timers.first = (faulty_machine == machine -> 0 : timers.first); \
  timers.second = (faulty_machine == machine + 1 -> 0 : timers.second)

#ifdef BUG_END_PROMISE_ON_ONE_CLOCK
#define HAS_ENDED(timers) (timers.first == 0)
#else
#define HAS_ENDED(timers) (timers.first == 0 && timers.second == 0)
#endif

/*
 * A LOCK is the record of a part of a transaction across shards, a FREEZE that of a slot move, and a
 * WATERMARK passes the key's deadline. Once a client or another shard knows of any of the four, the
 * key's old value is stale. A RELEASE applies the transaction's write.
 */
mtype = { WRITE, OTHER_WRITE, LOCK, RELEASE, FREEZE, WATERMARK };
mtype records[RECORDS + 1];
byte last_lsn, commit_lsn;
/* The key has this version after each record. A version is the LSN that has made the last stale. */
byte versions[RECORDS + 1];
#define LATER_VERSION 255
byte known_version;
bool is_locked, is_frozen;

/* The primary's view of the holder. */
bool is_subscribed, is_stream_open;
byte base_lsn, acknowledged_lsn;
bool has_promised;
Timers promise_timers;

/* The gateway's latest offer, and the holder's last acknowledgement to it. */
byte offered_lsn, offered_cleared_lsn, gateway_acknowledged_lsn;

mtype = { UNSENT, SENT, ARRIVED, PROMISED, FINISHED, EXECUTED, CHECKED };
typedef Request {
  mtype state = UNSENT;
  Timers holder_timers;
  Timers primary_timers;
  bool is_confirmable; /* No successor had been elected at its arrival. */
  byte preceding_lsn;  /* The marks up to this record precede the promise on the stream. */
  bool is_deadline_near
};
Request requests[REQUESTS];
byte request_count;

/* The holder. `promise_index` is REQUESTS while it has no promise. */
byte marked_lsn, applied_lsn, promise_index = REQUESTS;
bool has_left;

bool is_elected;
Timers successor_timers;
/*
 * One member of the successor's quorum has accepted the primary's Lead. It reports that the primary
 * promises, and a successor without the setting waits only then.
 */
bool is_promise_reported = true, must_successor_wait;

/* The key expires when this reaches 0. */
byte deadline_ticks = DEADLINE_TICKS;

mtype read_state = UNSENT;
byte min_version, read_version, read_promise_index;

hidden byte i, is_blocked, is_marked, has_lock;

#ifdef BUG_END_PROMISE_WITH_STREAM
#define IS_BOUND (has_promised && is_stream_open && !HAS_ENDED(promise_timers))
#else
#define IS_BOUND (has_promised && !HAS_ENDED(promise_timers))
#endif
#define CLEARED_LSN (IS_BOUND -> acknowledged_lsn : last_lsn)

#define LEARN(version) known_version = (version > known_version -> version : known_version)

inline append(kind) {
  last_lsn++;
  records[last_lsn] = kind;
  versions[last_lsn] = (kind == OTHER_WRITE || kind == RELEASE -> versions[last_lsn - 1] : last_lsn)
}

inline has_mark(kind, result) {
  result = kind != OTHER_WRITE;
#ifdef BUG_OMIT_MARK_OF_LOCK
  result = result && kind != LOCK;
#endif
#ifdef BUG_OMIT_MARK_OF_FREEZE
  result = result && kind != FREEZE;
#endif
#ifdef BUG_OMIT_MARK_OF_WATERMARK
  result = result && kind != WATERMARK;
#endif
}

/* Sets `is_blocked` if the holder must forward the read, and otherwise `read_version`. */
inline execute_read() {
  has_lock = false;
  is_blocked = false;
  read_version = 0;
  for (i : 1 .. RECORDS) {
    if
    :: i <= applied_lsn ->
      /* A locked or frozen key still has its old value. */
      read_version = (records[i] == LOCK || records[i] == FREEZE || records[i] == OTHER_WRITE
                      -> read_version : versions[i]);
      has_lock = (records[i] == LOCK -> true : (records[i] == RELEASE -> false : has_lock));
#ifndef BUG_READ_FROZEN_SLOT
      is_blocked = is_blocked || records[i] == FREEZE;
#endif
#ifndef BUG_REMOVE_MARKS_AT_RECEIPT
    :: i > applied_lsn && i > base_lsn && i <= marked_lsn ->
      has_mark(records[i], is_marked);
      is_blocked = is_blocked || is_marked
#endif
    :: else
    fi
  }
#ifndef BUG_READ_LOCKED_KEY
  is_blocked = is_blocked || has_lock;
#endif
#ifndef BUG_READ_BEFORE_SUBSCRIBED_LSN
  is_blocked = is_blocked || applied_lsn < base_lsn;
#endif
#ifndef BUG_READ_PAST_DEADLINE
  is_blocked = is_blocked || requests[promise_index].is_deadline_near;
#endif
  read_version = (is_blocked -> 0 : read_version)
}

#define MAY_APPEND (last_lsn < RECORDS && !is_frozen)

#define REQUEST_STEPS(index) \
  :: d_step { requests[index].state == SENT && is_stream_open -> \
       requests[index].state = ARRIVED; \
       requests[index].is_confirmable = !is_elected; \
       START(requests[index].primary_timers) } \
  :: d_step { requests[index].state == ARRIVED && is_stream_open && IS_CONFIRMED(index) && \
              (index == 0 || requests[index - (index > 0)].state != SENT) -> \
       for (i : 0 .. index) { \
         requests[i].state = (requests[i].state == ARRIVED -> FINISHED : requests[i].state) \
       } \
       requests[index].state = PROMISED; \
       requests[index].preceding_lsn = last_lsn; \
       requests[index].is_deadline_near = DEADLINE_TICKS > 0 && deadline_ticks <= TICKS; \
       has_promised = true; \
       promise_timers.first = requests[index].primary_timers.first; \
       promise_timers.second = requests[index].primary_timers.second } \
  :: d_step { requests[index].state == PROMISED && !has_left && FOLLOWS_MARKS(index) -> \
       requests[index].state = FINISHED; \
       promise_index = index; \
       RESTART_AT_PROMISE(index) }

#ifdef BUG_PROMISE_WITHOUT_CONFIRMATION
#define IS_CONFIRMED(index) true
#else
#define IS_CONFIRMED(index) requests[index].is_confirmable
#endif
#ifdef BUG_PROMISE_AHEAD_OF_MARKS
#define FOLLOWS_MARKS(index) true
#else
#define FOLLOWS_MARKS(index) (marked_lsn >= requests[index].preceding_lsn)
#endif
#ifdef BUG_COUNT_FROM_PROMISE
#define RESTART_AT_PROMISE(index) START(requests[index].holder_timers)
#else
#define RESTART_AT_PROMISE(index) skip
#endif

active proctype run_system() {
  select (faulty_machine : 0 .. MACHINES - 1);
end:
  do
  /* --- Time --- */
  :: d_step {
       for (i : 0 .. REQUESTS - 1) {
         TICK(requests[i].holder_timers, HOLDER);
         TICK(requests[i].primary_timers, PRIMARY)
       }
       TICK(promise_timers, PRIMARY);
       TICK(successor_timers, SUCCESSOR);
       if
       :: deadline_ticks == 1 -> deadline_ticks = 0; LEARN(LATER_VERSION)
       :: deadline_ticks > 1 -> deadline_ticks--
       :: else
       fi
     }
  /* The faulty clock misses every tick, or jumps. */
  :: d_step {
       for (i : 0 .. REQUESTS - 1) { JUMP(requests[i].primary_timers, PRIMARY) }
       JUMP(promise_timers, PRIMARY);
       JUMP(successor_timers, SUCCESSOR)
     }

  /* --- The primary --- */
  :: d_step { MAY_APPEND && !is_locked -> append(WRITE) }
  :: d_step { MAY_APPEND -> append(OTHER_WRITE) }
#ifdef OTHER_RECORDS
  :: d_step { MAY_APPEND && !is_locked -> append(LOCK); is_locked = true }
  :: d_step { MAY_APPEND && is_locked -> append(RELEASE); is_locked = false }
  :: d_step { MAY_APPEND && !is_locked -> append(FREEZE); is_frozen = true }
  :: d_step { MAY_APPEND && !is_locked -> append(WATERMARK) }
#endif
  :: d_step {
#ifdef BUG_COMMIT_UNCLEARED_RECORD
       !is_elected && commit_lsn < last_lsn ->
#else
       !is_elected && commit_lsn < CLEARED_LSN ->
#endif
       commit_lsn++;
       LEARN(versions[commit_lsn])
     }
  :: d_step {
       !is_subscribed ->
       is_subscribed = true;
       is_stream_open = true;
       base_lsn = last_lsn;
       acknowledged_lsn = last_lsn;
       marked_lsn = last_lsn
     }
  :: d_step { is_stream_open && acknowledged_lsn < marked_lsn -> acknowledged_lsn++ }
  /* The primary loses the link, and the holder does not notice. */
  :: d_step { is_stream_open -> is_stream_open = false }
  /* It learns that the holder has closed the stream. */
  :: d_step { has_left && is_stream_open -> is_stream_open = false; has_promised = false }
  REQUEST_STEPS(0)
#if REQUESTS > 1
  REQUEST_STEPS(1)
#endif

  /* --- The gateway. An offer that was made before an election can be released after it. --- */
#ifdef OFFERS
  :: d_step {
       !is_elected && offered_lsn < last_lsn ->
       offered_lsn = last_lsn;
       offered_cleared_lsn = CLEARED_LSN
     }
  :: d_step { gateway_acknowledged_lsn < marked_lsn -> gateway_acknowledged_lsn = marked_lsn }
  :: d_step {
#ifndef BUG_RELEASE_UNCLEARED_EARLY_REPLY
       offered_lsn <= offered_cleared_lsn || offered_lsn <= gateway_acknowledged_lsn ->
#endif
       LEARN(versions[offered_lsn])
     }
#endif

  /* --- The successor --- */
#ifdef ELECTIONS
#ifdef BUG_FORGET_READ_PROMISES_AT_RESTART
  :: d_step { is_promise_reported -> is_promise_reported = false }
#endif
  :: d_step {
       !is_elected ->
       is_elected = true;
       must_successor_wait = is_promise_reported;
       START(successor_timers)
     }
  :: d_step {
#ifdef BUG_COMMIT_DURING_EARLIER_PROMISE
       is_elected ->
#else
       is_elected && (!must_successor_wait || HAS_ENDED(successor_timers)) ->
#endif
       LEARN(LATER_VERSION)
     }
#endif

  /* --- The holder --- */
  :: d_step { is_subscribed && !has_left && marked_lsn < last_lsn -> marked_lsn++ }
  :: d_step { applied_lsn < commit_lsn -> applied_lsn++ }
  :: d_step {
       is_subscribed && !has_left && request_count < REQUESTS ->
       requests[request_count].state = SENT;
       START(requests[request_count].holder_timers);
       request_count++
     }
  :: d_step {
       is_subscribed && !has_left ->
       has_left = true;
#ifndef BUG_KEEP_PROMISE_AFTER_LEAVING
       promise_index = REQUESTS
#endif
     }

  /* --- The read. It executes at its arrival, which is the earliest and most dangerous time. --- */
  :: d_step {
       read_state == UNSENT && promise_index < REQUESTS ->
       min_version = known_version;
       read_promise_index = promise_index;
       execute_read();
       read_state = (is_blocked -> FINISHED : EXECUTED)
     }
  :: d_step {
#ifdef BUG_TRUST_CONFIRMER_OF_HOLDER
       read_state == EXECUTED ->
#else
       read_state == EXECUTED && requests[read_promise_index].holder_timers.first > 0 ->
#endif
       read_state = CHECKED
     }
  :: d_step {
#ifdef BUG_TRUST_CLOCK_OF_HOLDER
       read_state == CHECKED ->
#else
       read_state == CHECKED && requests[read_promise_index].holder_timers.second > 0 ->
#endif
       assert(read_version >= min_version);
       read_state = FINISHED
     }
  od
}
