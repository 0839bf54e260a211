// Maps the router's messages to those of protocol.proto.
#include "base/protobuf_conversion.h"
#include "router/protocol.h"
#include "router/protocol.pb.h"
#include "router/ticket.h"

namespace keelkv {

KEELKV_MAP_STRUCT(MessageId, MessageId, source, sequence);
KEELKV_MAP_STRUCT(router::Attach, RouterAttach, secret, generation, host, port, message_ids,
                  silent_node, failed_site);
KEELKV_MAP_STRUCT(router::OpenSession, RouterOpenSession, session_id, client_address, ticket, flags,
                  replay_count, waiting_duration, used_timeout);
KEELKV_MAP_STRUCT(router::EndpointAddress, RouterEndpointAddress, node_name, site, host, port);
KEELKV_MAP_STRUCT(router::Directory, RouterDirectory, cluster_id, kind, node_name, site,
                  write_timeout, endpoints, needs_password, is_partial);
KEELKV_MAP_STRUCT(router::Replay, RouterReplay, bytes, request_count);
KEELKV_MAP_STRUCT(router::StateUpdate, RouterStateUpdate, ticket, clears_subscriptions,
                  subscriptions, resolved_request, resolved_age, receiver_id, resolved_stamp);
KEELKV_MAP_STRUCT(router::SessionClosed, RouterSessionClosed, session_id, error);
KEELKV_MAP_STRUCT(router::TicketUser, TicketUser, name, id);
KEELKV_MAP_STRUCT(router::TicketTracking, TicketTracking, receiver_id, is_broadcast, is_opt_in,
                  is_opt_out, ignores_own_writes, prefixes);
KEELKV_MAP_STRUCT(router::Ticket, Ticket, user, is_resp3, is_read_only, has_redirect_capability,
                  name, library_name, library_version, tracking, expiry_time);

template struct ProtobufCodec<router::Attach>;
template struct ProtobufCodec<router::OpenSession>;
template struct ProtobufCodec<router::Directory>;
template struct ProtobufCodec<router::StateUpdate>;
template struct ProtobufCodec<router::SessionClosed>;
template struct ProtobufCodec<router::Ticket>;

}  // namespace keelkv
