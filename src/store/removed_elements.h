// Lists what a record with a single removal takes from a client's key: elements of a list, members
// of a sorted set, or a whole string. Both functions give the same result, in the order of the
// indexes. It is empty for any other record, and valid until the next change of the database.
#pragma once

#include <string_view>
#include <vector>

#include "store/database.h"

namespace keelkv::store {

// `effects` are those of the last transaction, which has finished at `lsn` and is uncommitted. The
// result is also empty for the deletion of a compressed string.
std::vector<std::string_view> list_removed_elements(Database& database, std::string_view effects,
                                                    Lsn lsn);
// `effects` are those of the next record that `database` applies.
std::vector<std::string_view> list_elements_to_remove(Database& database, std::string_view effects);

}  // namespace keelkv::store
