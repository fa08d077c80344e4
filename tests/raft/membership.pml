/*
 * Membership changes together with the restart rule. `test_membership_model.py` checks it with spin.
 *
 * Replicas 0 to 2 begin as voters and 3 as a learner, and 0 has committed entry 0 as leader. A set of replicas is a
 * bit mask. Each entry carries the configuration that applies from it on. An election is one step, but replicas outside
 * it keep their term and role, so deposed leaders go on. One disk at a time is old, empty or declared lost.
 *
 * The model allows more than the code does. A restart on an intact disk only takes rights away, so it is left out.
 * A replica knows at once which of its entries are committed. A unanimous election may always omit the damaged replica,
 * as if an operator had declared it lost.
 *
 * Options: MAX_INDEX (2 or 3), MAX_TERM, REPLACEMENT (3 is in the failure domain of 2), and the MISTAKE_* below.
 */

#define COUNT 4
#define ALL 15
#define NOBODY COUNT
#define BIT(replica) (1 << (replica))
#define HAS(set, replica) (((set) >> (replica)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))

#ifdef REPLACEMENT
#define DOMAINS(set) (HAS(set, 0) + HAS(set, 1) + (((set) & 12) != 0))
#else
#define DOMAINS(set) SIZE(set)
#endif
/* A failure domain counts unless one of its voters is missing. */
#define IS_MAJORITY(set, voters) (2 * (DOMAINS(voters) - DOMAINS((voters) & ~(set))) > DOMAINS(voters))

#define AT(replica, index) ((replica) * (MAX_INDEX + 1) + (index))
#define END(replica) AT(replica, last_index[replica])
#define VOTERS(replica) entry_voters[END(replica)]
#define MEMBERS(replica) entry_members[END(replica)]
#define RECENCY(replica) (entry_term[END(replica)] * (MAX_INDEX + 1) + last_index[replica])
#define HOLDS(replica, leader, index) (entry_term[AT(replica, index)] == entry_term[AT(leader, index)])
#define IS_ACKNOWLEDGED(replica, index) (acknowledged[index] && acknowledged[index] == entry_term[AT(replica, index)])
#define COMMITTED(replica) AT(replica, \
    IS_ACKNOWLEDGED(replica, 1) + IS_ACKNOWLEDGED(replica, 2) + IS_ACKNOWLEDGED(replica, MAX_INDEX) * (MAX_INDEX == 3))

byte entry_term[COUNT * (MAX_INDEX + 1)], entry_voters[COUNT * (MAX_INDEX + 1)], entry_members[COUNT * (MAX_INDEX + 1)];
byte term[COUNT] = 1, last_index[COUNT];
/* `current` replicas have disks that are proven current. */
byte leaders = 1, current = ALL, damaged = NOBODY;
/* The leaders that the damaged replica helped to elect unanimously, and each one's first entry since it restarted. */
byte unanimous_leaders, recovery_index[COUNT];
/* The terms of the acknowledged entries. */
byte acknowledged[MAX_INDEX + 1];

hidden byte i, j, commit_index, names, electorate, new_term, is_eligible, is_unanimous;

inline truncate_log(replica, kept_index) {
    do
    :: last_index[replica] > kept_index ->
        entry_term[END(replica)] = 0; entry_voters[END(replica)] = 0; entry_members[END(replica)] = 0;
        last_index[replica]--
    :: else -> break
    od
}

inline append_entry(replica, its_term, voters, members) {
    entry_term[END(replica) + 1] = its_term; entry_voters[END(replica) + 1] = voters;
    entry_members[END(replica) + 1] = members; last_index[replica]++
}

inline step_down(replica) {
    leaders = leaders & ~BIT(replica); unanimous_leaders = unanimous_leaders & leaders; recovery_index[replica] = 0
}

inline restart_replica(replica) {
    step_down(replica); damaged = replica; unanimous_leaders = 0;
#ifndef MISTAKE_VOTES_AT_ONCE
    current = current & ~BIT(replica);
#endif
    for (i : 0 .. COUNT - 1) { recovery_index[i] = (HAS(leaders, i) -> last_index[i] + 1 : 0) }
    skip
}

/* `Membership.list_electorate` and `quorum.proves_complete` */
inline run_election(candidate, supporters) {
    is_eligible = true; new_term = 1;
    for (i : 0 .. COUNT - 1) {
        is_eligible = is_eligible && !(HAS(supporters, i) && RECENCY(i) > RECENCY(candidate));
        new_term = (HAS(supporters, i) && term[i] >= new_term -> term[i] + 1 : new_term)
    }
    electorate = MEMBERS(candidate);
#ifndef MISTAKE_OMITS_PREVIOUS_MEMBERS
    electorate = electorate | entry_members[COMMITTED(candidate)];
#endif
#ifdef MISTAKE_OMITS_LEARNERS
    electorate = electorate & (VOTERS(candidate) | entry_voters[COMMITTED(candidate)]);
#endif
    is_unanimous = (electorate & ~(supporters | BIT(damaged))) == 0;
    if
    :: is_eligible && new_term <= MAX_TERM && IS_MAJORITY(supporters, VOTERS(candidate)) &&
       (is_unanimous || (HAS(current, candidate) && IS_MAJORITY(supporters & current, VOTERS(candidate)))) ->
        for (i : 1 .. MAX_INDEX) { assert(!acknowledged[i] || acknowledged[i] == entry_term[AT(candidate, i)]) }
        for (i : 0 .. COUNT - 1) {
            if
            :: HAS(supporters, i) -> term[i] = new_term; step_down(i)
            :: else
            fi
        }
        leaders = leaders | BIT(candidate);
        unanimous_leaders = unanimous_leaders | ((is_unanimous && HAS(supporters, damaged)) << candidate);
        append_entry(candidate, new_term, VOTERS(candidate), MEMBERS(candidate));
        recovery_index[candidate] = (damaged == NOBODY -> 0 : last_index[candidate])
    :: else
    fi
}

/* Sends the first entry that the follower lacks. */
inline replicate_entry(leader, follower) {
    step_down(follower); term[follower] = term[leader];
    i = 0;
    do
    :: i < last_index[leader] && HOLDS(follower, leader, i + 1) -> i++
    :: else -> break
    od;
    if
    :: i < last_index[leader] ->
        truncate_log(follower, i); i++;
        append_entry(follower, entry_term[AT(leader, i)], entry_voters[AT(leader, i)], entry_members[AT(leader, i)])
    :: else
    fi;
    finish_recovery(leader, follower)
}

inline finish_recovery(leader, replica) {
    if
    :: replica == damaged && recovery_index[leader] <= last_index[leader] &&
       HOLDS(replica, leader, recovery_index[leader]) && IS_ACKNOWLEDGED(leader, recovery_index[leader]) ->
        current = ALL; damaged = NOBODY; unanimous_leaders = 0;
        for (j : 0 .. COUNT - 1) { recovery_index[j] = 0 }
        skip
    :: else
    fi
}

inline commit_entries(leader) {
    commit_index = 0;
    for (i : 1 .. last_index[leader]) {
        names = 0;
        for (j : 0 .. COUNT - 1) { names = names | ((term[j] == term[leader] && HOLDS(j, leader, i)) << j) }
        names = (HAS(unanimous_leaders, leader) -> names : names & current);
        if
        :: entry_term[AT(leader, i)] == term[leader] && IS_MAJORITY(names, VOTERS(leader)) -> commit_index = i
        :: else
        fi
    }
    for (i : 1 .. commit_index) {
        assert(!acknowledged[i] || acknowledged[i] == entry_term[AT(leader, i)]);
        acknowledged[i] = entry_term[AT(leader, i)]
    }
    finish_recovery(leader, leader)
}

#define IS_COMMITTED(leader) \
    (entry_voters[COMMITTED(leader)] == VOTERS(leader) && entry_members[COMMITTED(leader)] == MEMBERS(leader))
#ifdef MISTAKE_OVERLAPS_CHANGES
#define MAY_CHANGE(leader) (entry_term[COMMITTED(leader)] == term[leader])
#else
#define MAY_CHANGE(leader) (entry_term[COMMITTED(leader)] == term[leader] && IS_COMMITTED(leader))
#endif
#define CAN_APPEND(replica) (last_index[replica] < MAX_INDEX)

#define FOR_EACH_PEER(ACTION) \
    :: ACTION(((me + 1) % COUNT)) \
    :: ACTION(((me + 2) % COUNT)) \
    :: ACTION(((me + 3) % COUNT))
#define REPLICATE(peer) d_step { \
    HAS(leaders, me) && HAS(MEMBERS(me), peer) && term[peer] <= term[me] -> replicate_entry(me, peer) }
#define PROMOTE(peer) d_step { \
    HAS(leaders, me) && CAN_APPEND(me) && MAY_CHANGE(me) && HAS(MEMBERS(me) & ~VOTERS(me), peer) -> \
    append_entry(me, term[me], VOTERS(me) | BIT(peer), MEMBERS(me)) }
#define REMOVE(peer) d_step { \
    HAS(leaders, me) && CAN_APPEND(me) && MAY_CHANGE(me) && HAS(MEMBERS(me), peer) && \
    SIZE(VOTERS(me) & ~BIT(peer)) >= 2 -> \
    append_entry(me, term[me], VOTERS(me) & ~BIT(peer), MEMBERS(me) & ~BIT(peer)) }
#define ELECT(set) :: d_step { HAS(set, me) && CAN_APPEND(me) -> run_election(me, set) }
/* An old disk has a prefix of the log, and has forgotten its later votes. */
#define ROLL_BACK(index) :: d_step { \
    (damaged == NOBODY || damaged == me) && index <= last_index[me] -> \
    truncate_log(me, index); term[me] = entry_term[END(me)]; restart_replica(me) }

proctype run_replica(byte me) {
end:
    do
    ELECT(3) ELECT(5) ELECT(6) ELECT(7) ELECT(9) ELECT(10) ELECT(11) ELECT(12) ELECT(13) ELECT(14) ELECT(15)
    FOR_EACH_PEER(REPLICATE)
    FOR_EACH_PEER(PROMOTE)
    FOR_EACH_PEER(REMOVE)
    :: d_step { HAS(leaders, me) -> commit_entries(me) }
    ROLL_BACK(0) ROLL_BACK(1) ROLL_BACK(2) ROLL_BACK(3)
    od
}

init {
    d_step {
        for (i : 0 .. COUNT - 1) { entry_term[AT(i, 0)] = 1; entry_voters[AT(i, 0)] = 7; entry_members[AT(i, 0)] = ALL }
        skip
    }
    atomic {
        run run_replica(0); run run_replica(1); run run_replica(2); run run_replica(3)
    }
}
