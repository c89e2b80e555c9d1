// The cluster's records, kept in the metadata store.
#pragma once

#include "cluster/coordinator/catalog/accounts.h"
#include "cluster/coordinator/catalog/attempts.h"
#include "cluster/coordinator/catalog/datasets.h"
#include "cluster/coordinator/catalog/events.h"
#include "cluster/coordinator/catalog/fenced_store.h"
#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/loads.h"
#include "cluster/coordinator/catalog/owners.h"
#include "cluster/coordinator/catalog/record_table.h"
#include "cluster/coordinator/catalog/reservations.h"
#include "cluster/coordinator/catalog/teams.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/io/host.h"

namespace eshuf {

struct Catalog {
  Catalog(Host& host, MetaStore& store)
      : unfenced(store),
        fenced(store),
        meta(fenced),
        attempts(store),
        events(host, meta),
        owners(host, meta),
        loads(host, meta),
        accounts(host, meta),
        reservations(host, meta, accounts, loads),
        datasets(host, meta, owners, loads, reservations),
        jobs(meta, owners, events),
        teams(meta),
        all_datasets(meta, keys::kDatasets),
        all_jobs(meta, keys::kJobs) {}

  // Throws kUnavailable unless the store has a quorum.
  Task<> Ping() const { co_await meta.Get(keys::Of(keys::kFreed)); }

  MetaStore& unfenced;  // For the restore itself.
  FencedStore fenced;
  MetaStore& meta;
  RequestAttempts attempts;
  Events events;
  Owners owners;
  Loads loads;
  Accounts accounts;
  Reservations reservations;
  Datasets datasets;
  Jobs jobs;
  Teams teams;
  RecordTable<pb::DatasetRecord> all_datasets;
  RecordTable<pb::JobRecord> all_jobs;
};

}  // namespace eshuf
