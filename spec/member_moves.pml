/*
 * Elections while the member of one site moves between log nodes. spec/member-moves.md lists the
 * parameters, the properties and the simplifications. Messages are modeled as in log_protocol.pml.
 */

#define NONE 0
#define NODE_B 0
#define NODE_C 1
#define FIRST_NODE_A 2
#define NODES (FIRST_NODE_A + 1 + MOVES)

#define IDLE 0
#define CANDIDATE 1
#define LEADER 2

/* A member of site a is identified by the epoch that proposed it, and the first one by 0. */
typedef Move {
  byte node;
  byte predecessor
};

typedef Acceptor {
  byte promised_epoch;
  byte member;
  bool has_predecessor;
  byte generation_c;
  bool has_voted;
  byte accepted_epoch;
  byte value
};

typedef Proposer {
  byte phase;
  byte member;
  bool has_predecessor;
  bool is_disputed;       /* A promiser does not confirm the predecessor. */
  byte known_generation_c;
  byte generation_c;
  byte promisers;         /* This and the next two are bit sets of nodes. */
  byte voters;
  byte acknowledgers;
  byte adopted_epoch;
  byte value
};

Move moves[EPOCHS + 1];
Acceptor acceptors[NODES];
Proposer proposers[EPOCHS];
bool is_created;
byte move_count;
bool is_c_rolled_back;
byte voting_generation_c;
byte committed_value;
hidden byte merged_member;

#define A acceptors[node]
#define P proposers[epoch - 1]
#define NODE_OF(member) (FIRST_NODE_A + moves[member].node)
#define PREDECESSOR_NODE_OF(member) NODE_OF(moves[member].predecessor)
#define CONTAINS(set, index) (((set) >> (index)) & 1)

/* confirms_predecessor() */
#define CONFIRMS(index, successor)                                          \
  (acceptors[index].member == moves[successor].predecessor ||               \
   (acceptors[index].member == (successor) && acceptors[index].has_predecessor))

#ifdef BUG_VOTE_FOR_TWO_SUCCESSORS
#define IS_CONFIRMED (node >= FIRST_NODE_A || CONFIRMS(node, P.member))
#elif defined(BUG_TRUST_UNCONFIRMED_PREDECESSOR)
#define IS_CONFIRMED (node < FIRST_NODE_A || CONFIRMS(node, P.member))
#else
#define IS_CONFIRMED CONFIRMS(node, P.member)
#endif

#define IS_MEMBER                                  \
  (node == NODE_B || node == NODE_OF(P.member) ||  \
   (node == NODE_C && (P.generation_c != NONE) == is_c_rolled_back))
#define IS_PREDECESSOR \
  (P.has_predecessor && node == PREDECESSOR_NODE_OF(P.member) && A.has_voted && IS_CONFIRMED)

#ifdef BUG_COUNT_PREDECESSOR_ALONE
#define HAS_SUCCESSOR_PROMISED true
#else
#define HAS_SUCCESSOR_PROMISED CONTAINS(P.promisers, NODE_OF(P.member))
#endif

#define HAS_VOTE_OF_SITE_A                                            \
  (CONTAINS(P.voters, NODE_OF(P.member)) ||                           \
   (P.has_predecessor && !P.is_disputed && HAS_SUCCESSOR_PROMISED &&  \
    CONTAINS(P.voters, PREDECESSOR_NODE_OF(P.member))))

#ifdef BUG_MOVE_WITHOUT_PREDECESSOR
#define NAMES_PREDECESSOR false
#else
#define NAMES_PREDECESSOR (P.member != 0)
#endif

/* A candidate may know any member that has been proposed, and need not know the newest. */
inline plan_election(known_member, is_move, source) {
  is_created && P.phase == IDLE && known_member < epoch &&
  (known_member == 0 || moves[known_member].node != 0) &&
  acceptors[source].generation_c < epoch && (!is_move || move_count < MOVES) ->
  if
  :: is_move ->
    move_count++;
    moves[epoch].node = move_count;
    moves[epoch].predecessor = known_member;
    P.member = epoch
  :: else -> P.member = known_member
  fi;
  P.has_predecessor = NAMES_PREDECESSOR;
  P.known_generation_c = acceptors[source].generation_c;
  P.generation_c =
    (source == NODE_C && is_c_rolled_back && P.known_generation_c == NONE -> epoch
                                                                          : P.known_generation_c);
  P.phase = CANDIDATE
}

#define PLAN_WITH(member)                              \
  :: d_step { plan_election(member, false, NODE_B) }   \
  :: d_step { plan_election(member, false, NODE_C) }   \
  :: d_step { plan_election(member, true, NODE_B) }    \
  :: d_step { plan_election(member, true, NODE_C) }

active [EPOCHS] proctype proposer() {
  byte epoch = _pid + 1;
end:
  do
  PLAN_WITH(0)
  PLAN_WITH(1)
  PLAN_WITH(2)
#if EPOCHS > 3
  PLAN_WITH(3)
#endif
  :: d_step { /* Wins. */
      P.phase == CANDIDATE &&
      HAS_VOTE_OF_SITE_A + CONTAINS(P.voters, NODE_B) + CONTAINS(P.voters, NODE_C) >= 2 ->
      P.value = (P.value == NONE -> epoch : P.value);
      P.is_disputed = false;
      P.promisers = 0;
      P.voters = 0;
      P.adopted_epoch = NONE;
      P.known_generation_c = NONE;
      P.phase = LEADER
    }
  :: d_step { /* Commits. A predecessor counts toward no commit. */
      CONTAINS(P.acknowledgers, NODE_OF(P.member)) + CONTAINS(P.acknowledgers, NODE_B) +
      CONTAINS(P.acknowledgers, NODE_C) >= 2 ->
      assert(committed_value == NONE || committed_value == P.value);
      committed_value = P.value
    }
  od
}

/* Prepare::elected_epoch may name the epoch of any leader whose members the candidate knows. */
#define OVERRULES(leader)                                                                         \
  (proposers[leader].phase == LEADER && A.promised_epoch <= (leader) + 1 && (leader) + 1 < epoch && \
   proposers[leader].member <= P.member && proposers[leader].generation_c <= P.known_generation_c)

inline record_promise() {
  A.has_predecessor = P.has_predecessor && IS_CONFIRMED;
  A.member = P.member;
  A.generation_c = P.generation_c;
  A.promised_epoch = epoch
}

active [EPOCHS * NODES] proctype request_handler() {
  byte epoch = (_pid - EPOCHS) / NODES + 1;
  byte node = (_pid - EPOCHS) % NODES;
end:
  do
  :: d_step { /* Acceptor::promise */
      P.phase == CANDIDATE && epoch > A.promised_epoch && (IS_MEMBER || IS_PREDECESSOR) &&
      ((A.member <= P.member && A.generation_c <= P.known_generation_c) || OVERRULES(0) ||
       OVERRULES(1) || OVERRULES(EPOCHS - 2)) ->
      record_promise();
      P.promisers = P.promisers | (1 << node);
      if
      :: (node == NODE_C -> voting_generation_c == P.generation_c : A.has_voted) ->
        P.voters = P.voters | (1 << node)
      :: else
      fi;
      P.is_disputed = P.is_disputed || (P.has_predecessor && A.has_voted && !A.has_predecessor);
      if
      :: A.accepted_epoch > P.adopted_epoch ->
        P.adopted_epoch = A.accepted_epoch;
        P.value = A.value
      :: else
      fi
    }
  :: d_step { /* A Lead. A predecessor receives nothing else. */
      P.phase == LEADER && epoch >= A.promised_epoch && (IS_MEMBER || IS_PREDECESSOR) ->
      record_promise()
    }
  :: d_step { /* The epoch record, with which a member votes. */
      P.phase == LEADER && epoch >= A.promised_epoch && IS_MEMBER ->
      record_promise();
      A.accepted_epoch = epoch;
      A.value = P.value;
      A.has_voted = true;
      voting_generation_c = (node == NODE_C -> P.generation_c : voting_generation_c);
      P.acknowledgers = P.acknowledgers | (1 << node)
    }
  od
}

/* A candidate that reaches only site a and `other_node` finds a quorum. */
inline assert_quorum_with(other_node) {
  merged_member = acceptors[other_node].member | acceptors[FIRST_NODE_A].member |
                  acceptors[FIRST_NODE_A + 1].member;
  assert(acceptors[NODE_OF(merged_member)].has_voted ||
         (CONFIRMS(other_node, merged_member) && CONFIRMS(FIRST_NODE_A, merged_member)))
}

active proctype environment() {
  d_step {
    acceptors[NODE_B].has_voted = true;
    acceptors[NODE_C].has_voted = true;
    acceptors[FIRST_NODE_A].has_voted = true;
    is_created = true
  }
end:
  do
  :: d_step { /* The disk of node c returns to its first state, and the node cannot tell. */
      ROLLBACKS > 0 && !is_c_rolled_back -> is_c_rolled_back = true;
      acceptors[NODE_C].promised_epoch = NONE;
      acceptors[NODE_C].member = 0;
      acceptors[NODE_C].has_predecessor = false;
      acceptors[NODE_C].accepted_epoch = NONE;
      acceptors[NODE_C].value = NONE
    }
#if MOVES == 1 && ROLLBACKS == 0
  :: d_step { move_count > 0 -> assert_quorum_with(NODE_B); assert_quorum_with(NODE_C) }
#endif
  od
}
