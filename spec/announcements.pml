/*
 * Announcements, which let a gateway release a write before a holder has acknowledged its marks.
 * local-reads.md explains the simplifications.
 *
 * The shard has two slots, and the holder's promise never ends. The property: the holder reads no
 * slot in a state that lacks a record which precedes, in any serial order, a request with a reply.
 */

#define BIT(lsn) (1 << (lsn))
#define ANNOUNCED_SLOT 0

byte last_lsn;
byte slot_records[2]; /* These are sets of LSNs. */
/* The records that must precede the next request of each slot. */
byte predecessors[2];
byte record_predecessors[RECORDS + 1];
byte known_records;
byte ordering_lsn;

/* The holder, and its acknowledgement to the gateway. */
byte marked_lsn, applied_lsn, acknowledged_lsn;
bool is_slot_announced, has_finish;

/* The gateway has sent one write to the primary, and its announcement to the holder. */
bool has_announcement_arrived, is_announcement_recorded, is_announcement_acknowledged;
bool is_diverted; /* The write has left the shared session. */
byte write_lsn, write_ordering_lsn;
bool is_finish_sent;
byte finish_lsn; /* The marks up to here precede the end of the announcement. */

inline append(slot) {
  last_lsn++;
  slot_records[slot] = slot_records[slot] | BIT(last_lsn);
  predecessors[slot] = predecessors[slot] | BIT(last_lsn);
  record_predecessors[last_lsn] = predecessors[slot]
}

/* A request uses both slots, or follows its connection's request of the other slot. */
inline join_slots() {
  predecessors[0] = predecessors[0] | predecessors[1];
  predecessors[1] = predecessors[0]
}

#define UP_TO(lsn) (BIT((lsn) + 1) - 1)
#define MAY_APPEND (last_lsn + (write_lsn == 0) < RECORDS)
#ifdef BUG_READ_ANNOUNCED_SLOT
#define IS_ANNOUNCED(slot) false
#else
#define IS_ANNOUNCED(slot) (slot == ANNOUNCED_SLOT && is_slot_announced)
#endif
#define READ(slot) \
  d_step { !IS_ANNOUNCED(slot) && (slot_records[slot] & UP_TO(marked_lsn) & ~UP_TO(applied_lsn)) == 0 -> \
    assert((known_records & slot_records[slot] & ~UP_TO(applied_lsn)) == 0) }

active proctype run_system() {
end:
  do
  /* --- Other clients of the primary --- */
  :: d_step { MAY_APPEND -> append(0) }
  :: d_step { MAY_APPEND -> append(1) }
  :: d_step {
       join_slots();
#ifndef BUG_IGNORE_REQUEST_OF_SEVERAL_SLOTS
       ordering_lsn = last_lsn
#endif
     }

  /* --- The announced write --- */
  :: d_step { write_lsn == 0 && !is_diverted -> is_diverted = true }
  :: d_step {
       write_lsn == 0 ->
       append(ANNOUNCED_SLOT);
       write_lsn = last_lsn;
#ifndef BUG_COVER_WRITE_OF_OWN_SESSION
       ordering_lsn = (is_diverted -> last_lsn : ordering_lsn);
#endif
       write_ordering_lsn = ordering_lsn
     }
  /* It is a script that also writes an undeclared key of the other slot. */
  :: d_step {
       write_lsn == 0 ->
       join_slots();
       append(ANNOUNCED_SLOT);
       slot_records[1] = slot_records[1] | BIT(last_lsn);
       join_slots();
       write_lsn = last_lsn;
#ifndef BUG_COVER_UNDECLARED_KEY
       ordering_lsn = last_lsn;
#endif
       write_ordering_lsn = ordering_lsn
     }
  :: d_step {
#ifdef BUG_FINISH_ANNOUNCEMENT_AT_ARRIVAL
       !is_finish_sent ->
#else
       !is_finish_sent && (write_lsn != 0 || is_diverted) ->
#endif
       is_finish_sent = true;
       finish_lsn = last_lsn
     }

  /* --- The holder --- */
  :: d_step { marked_lsn < last_lsn -> marked_lsn++ }
  /* A record commits only once it is cleared. */
  :: d_step {
       applied_lsn < marked_lsn ->
       applied_lsn++;
       known_records = known_records | UP_TO(applied_lsn)
     }
  :: d_step {
       !has_announcement_arrived ->
       has_announcement_arrived = true;
       is_announcement_recorded = true;
       is_slot_announced = !has_finish
     }
  /* It arrives under an earlier subscription, or while the table is full. */
  :: d_step { !has_announcement_arrived -> has_announcement_arrived = true }
  :: d_step {
#ifdef BUG_FINISH_ANNOUNCEMENT_AHEAD_OF_MARKS
       is_finish_sent ->
#else
       is_finish_sent && marked_lsn >= finish_lsn ->
#endif
       has_finish = true;
       is_slot_announced = false
     }
#ifdef BUG_END_ANNOUNCEMENT_BY_TIMEOUT
  :: is_slot_announced = false
#endif
  :: READ(0)
  :: READ(1)

  /* --- The gateway --- */
  :: d_step { acknowledged_lsn < marked_lsn -> acknowledged_lsn = marked_lsn }
  :: d_step {
#if defined(BUG_COVER_WRITE_WITHOUT_ACKNOWLEDGEMENT)
       true ->
#elif defined(BUG_COUNT_ACKNOWLEDGEMENT_OF_LATER_ANNOUNCEMENT)
       has_announcement_arrived ->
#else
       is_announcement_recorded ->
#endif
       is_announcement_acknowledged = true
     }
  :: d_step {
       write_lsn != 0 && (acknowledged_lsn >= write_lsn ||
                          (is_announcement_acknowledged && acknowledged_lsn >= write_ordering_lsn)) ->
       known_records = known_records | record_predecessors[write_lsn]
     }
  od
}
