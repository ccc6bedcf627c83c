//! The output directory of `latchdb init`.
//!
//! ```text
//! genesis.json  join-catalog.bin  ca.pem  tokens.toml  members.toml
//! secrets/{ca.key, admin.token, application.token, consumer.token, monitor.token}
//! certificates/NAME/{replica.pem, replica.key}
//! permits/NAME.toml
//! replicas/NAME/{latchdb.toml, genesis.json, join-catalog.bin, ca.pem, tokens.toml, replica.pem, replica.key, data/}
//! ```
//!
//! A replica needs only its own directory. With several shards, the first two files are in `shards/INDEX` instead.

use std::fs::File;
use std::path::{Path, PathBuf};

use latchdb_replica::{Genesis, Settings, initialize_data_directory, merge_join_catalogs};

use super::restore::restore_checkpoint;
use super::shard_plan::{ShardPlan, plan_shards};
use super::{Backup, BackupSnapshot, Permit, Topology, TopologyReplica, authority};
use crate::cluster_files::{GenesisFile, create_genesis_file, encode_join_catalog, read_genesis};
use crate::config::JOIN_CATALOG_FILE;
use crate::files::{self, PUBLIC_MODE, SECRET_MODE};
use crate::security::{ALL_GROUPS, ALL_KEYSPACES, Right, TokenEntry, TokensFile};
use crate::{CONFIG_FILE_NAME, ClientTlsConfig, Config, Limits, PeerTlsConfig, ServerError};

const GENESIS_FILE: &str = "genesis.json";
/// The configuration of a replica directory that is not complete, and has therefore never been served.
const PARTIAL_CONFIG_FILE: &str = "latchdb.toml.partial";
const MEMBERS_FILE: &str = "members.toml";
/// The copy of `MEMBERS_FILE` from which a replica learns its own addresses, and finds the other shards.
const SHARD_MEMBERS_FILE: &str = "shard-members.toml";
const CERTIFICATES_DIRECTORY: &str = "certificates";
const CA_FILE: &str = "ca.pem";
const TOKENS_FILE: &str = "tokens.toml";
const CERTIFICATE_FILE: &str = "replica.pem";
const PRIVATE_KEY_FILE: &str = "replica.key";
const DATA_DIRECTORY: &str = "data";
const PERMITS_DIRECTORY: &str = "permits";
const REPLICAS_DIRECTORY: &str = "replicas";
const SHARDS_DIRECTORY: &str = "shards";
const SECRETS_DIRECTORY: &str = "secrets";
const CA_KEY_FILE: &str = "secrets/ca.key";
/// The number of holders of a genesis stream.
const INITIAL_MEMBERS_PER_REGION: usize = 3;

fn list_initial_tokens() -> [(&'static str, Vec<Right>); 4] {
    [
        ("admin", Right::list_all()),
        ("application", vec![Right::Read, Right::Write, Right::Seal]),
        ("consumer", vec![Right::Read, Right::Consume(ALL_GROUPS.to_owned())]),
        ("monitor", vec![]),
    ]
}

#[derive(Default)]
pub struct InitOptions {
    pub topology: Topology,
    /// The initial schema as TOML. A backup brings its own.
    pub schema: String,
    /// Whether to generate a certificate authority, certificates and access tokens.
    pub is_secure: bool,
    /// The backup whose data every replica starts with.
    pub backup: Option<Backup>,
    /// 0 stands for the number of shards in the backup, or else for 1.
    pub shard_count: usize,
}

/// What the directory of a replica that is added to a running cluster needs besides its addresses.
#[derive(Clone, Debug, Default)]
pub struct JoinOptions {
    /// See `StartOptions::join_catalog`.
    pub join_catalog: Vec<u8>,
    /// Whether the replica's region is created together with it. It then gets a [`Permit`].
    pub is_region_initial_member: bool,
    pub limits: Limits,
    pub settings: Settings,
}

/// Its genesis, permits and join catalog are those of one shard.
#[derive(Clone, Debug)]
pub struct ClusterDirectory {
    path: PathBuf,
    genesis: Genesis,
}

/// Creates a cluster with a random identity in `output_directory`, which must be empty or absent. Returns its first shard.
pub fn initialize_cluster(output_directory: &Path, options: InitOptions) -> Result<ClusterDirectory, ServerError> {
    let InitOptions { mut topology, schema, is_secure, backup, shard_count } = options;
    topology.validate()?;
    let plans = plan_shards(&mut topology, shard_count, &schema, backup.as_ref())?;
    let open_shard =
        |plan: &ShardPlan<'_>| ClusterDirectory { path: output_directory.to_owned(), genesis: plan.genesis.clone() };

    files::create_empty_directory(output_directory)?;
    let first_shard = open_shard(&plans[0]);
    if is_secure {
        first_shard.create_secrets()?;
    }
    first_shard.record_members(&topology)?;
    let Topology { replicas, limits, settings, .. } = topology;
    let join_options = JoinOptions { join_catalog: Vec::new(), is_region_initial_member: true, limits, settings };
    for plan in &plans {
        let directory = open_shard(plan);
        if plans.len() > 1 {
            files::create_empty_directory(&directory.get_shard_path())?;
        }
        create_genesis_file(&directory.get_shard_path().join(GENESIS_FILE), &plan.genesis)?;
        for replica in replicas.iter().filter(|replica| directory.is_in_shard(replica)) {
            directory.write_replica_directory(replica, &join_options, plan.snapshot)?;
        }
        directory.update_join_catalogs(&plan.join_catalog)?;
    }
    files::sync_directory(output_directory)?;
    Ok(first_shard)
}

fn get_shard_path(path: &Path, index: usize) -> PathBuf {
    path.join(SHARDS_DIRECTORY).join(index.to_string())
}

/// The path is relative to the cluster directory.
fn get_permit_path(replica_name: &str) -> PathBuf {
    Path::new(PERMITS_DIRECTORY).join(format!("{replica_name}.toml"))
}

impl ClusterDirectory {
    /// Opens the first shard of a directory that `initialize_cluster` wrote.
    pub fn open(path: &Path) -> Result<ClusterDirectory, ServerError> {
        let shard_path = get_shard_path(path, 0);
        ClusterDirectory::open_shard(path, if shard_path.exists() { &shard_path } else { path })
    }

    /// Returns every shard, which is one in a cluster without shards.
    pub fn open_shards(path: &Path) -> Result<Vec<ClusterDirectory>, ServerError> {
        let first_shard = ClusterDirectory::open(path)?;
        let shard_count = first_shard.genesis.shard.as_ref().map_or(1, |shard| shard.map.get_shard_count());
        let others = (1..shard_count).map(|index| ClusterDirectory::open_shard(path, &get_shard_path(path, index)));
        [Ok(first_shard)].into_iter().chain(others).collect()
    }

    fn open_shard(path: &Path, shard_path: &Path) -> Result<ClusterDirectory, ServerError> {
        Ok(ClusterDirectory { path: path.to_owned(), genesis: read_genesis(&shard_path.join(GENESIS_FILE))? })
    }

    /// Returns the directory with the genesis and the join catalog.
    fn get_shard_path(&self) -> PathBuf {
        self.genesis.shard.as_ref().map_or_else(|| self.path.clone(), |shard| get_shard_path(&self.path, shard.index))
    }

    fn is_in_shard(&self, replica: &TopologyReplica) -> bool {
        self.genesis.shard.as_ref().is_none_or(|shard| replica.shard == Some(shard.index))
    }

    /// Waits for other commands that change this directory, and excludes them until the result is dropped.
    pub fn lock_directory(&self) -> Result<File, ServerError> {
        let result = File::open(&self.path).and_then(|directory| directory.lock().map(|()| directory));
        result.map_err(|error| ServerError::from_file(&self.path, error))
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn get_replica_directory(&self, name: &str) -> PathBuf {
        self.path.join(REPLICAS_DIRECTORY).join(name)
    }

    pub fn get_config_path(&self, name: &str) -> PathBuf {
        self.get_replica_directory(name).join(CONFIG_FILE_NAME)
    }

    pub fn get_data_directory(&self, name: &str) -> PathBuf {
        self.get_replica_directory(name).join(DATA_DIRECTORY)
    }

    /// Returns the certificate that clients must trust, or `None` for a cluster without TLS.
    pub fn get_ca_path(&self) -> Option<PathBuf> {
        Some(self.path.join(CA_FILE)).filter(|path| path.exists())
    }

    /// Returns the file with the secret of the initial token `admin`, `application`, `consumer` or `monitor`.
    pub fn get_token_path(&self, token_name: &str) -> PathBuf {
        self.path.join(SECRETS_DIRECTORY).join(format!("{token_name}.token"))
    }

    pub fn get_members_path(&self) -> PathBuf {
        self.path.join(MEMBERS_FILE)
    }

    /// Returns the recorded topology, which is empty in a directory of version 0.1.0.
    pub fn load_members(&self) -> Result<Topology, ServerError> {
        let path = self.get_members_path();
        if path.exists() { Topology::load(&path) } else { Ok(Topology::default()) }
    }

    /// Returns the topology of the current members `member_names` with the new or moved replicas of `change`. Fails if
    /// `initialize_cluster` would reject it, or if no certificate can be issued. The recorded replicas of the other shards
    /// count as members, unless they are among `removed_names`.
    pub fn plan_members(
        &self,
        member_names: &[&str],
        removed_names: &[String],
        change: &Topology,
    ) -> Result<Topology, ServerError> {
        let mut members = self.load_members()?;
        members.replicas.retain(|member| {
            !self.is_in_shard(member) && !removed_names.contains(&member.name)
                || member_names.contains(&member.name.as_str())
                    && change.replicas.iter().all(|replica| replica.name != member.name)
        });
        members.replicas.extend(change.replicas.iter().cloned());
        members.load_balancer_hosts.retain(|host| !change.load_balancer_hosts.contains(host));
        members.load_balancer_hosts.extend(change.load_balancer_hosts.iter().cloned());
        members.validate()?;
        if self.get_ca_path().is_some() {
            change.replicas.iter().try_for_each(|replica| self.issue_certificate(replica, &members).map(drop))?;
        }
        Ok(members)
    }

    /// Records the addresses that later changes must not reuse, and the load balancers for later certificates.
    pub fn record_members(&self, members: &Topology) -> Result<(), ServerError> {
        let members = Topology { limits: Limits::default(), settings: Settings::default(), ..members.clone() };
        let text = toml::to_string(&members).map_err(ServerError::wrap_system("format the members"))?;
        files::replace_file(&self.path, MEMBERS_FILE, text.as_bytes())?;
        // A replica on a new disk starts from its directory here, and announces the addresses of that copy.
        let directories = members.replicas.iter().map(|replica| self.get_replica_directory(&replica.name));
        (directories.filter(|directory| directory.join(SHARD_MEMBERS_FILE).exists()))
            .try_for_each(|directory| files::replace_file(&directory, SHARD_MEMBERS_FILE, text.as_bytes()))
    }

    /// Writes a certificate for the addresses of `replica`, and returns its directory, or `None` without TLS.
    pub fn reissue_certificate(&self, replica: &TopologyReplica) -> Result<Option<PathBuf>, ServerError> {
        if self.get_ca_path().is_none() {
            return Ok(None);
        }
        replica.validate()?;
        let path = self.path.join(CERTIFICATES_DIRECTORY).join(&replica.name);
        for name in [CERTIFICATE_FILE, PRIVATE_KEY_FILE] {
            // A file that remains fails the next step.
            let _ = std::fs::remove_file(path.join(name));
        }
        files::create_empty_directory(&path)?;
        self.create_certificate_files(replica, &path)?;
        files::sync_directory(&path).map(|()| Some(path))
    }

    /// Writes the directory of `replica`, with a new certificate if the cluster has TLS, and returns its path.
    pub fn create_replica_directory(
        &self,
        replica: &TopologyReplica,
        options: &JoinOptions,
    ) -> Result<PathBuf, ServerError> {
        self.write_replica_directory(replica, options, None)
    }

    fn write_replica_directory(
        &self,
        replica: &TopologyReplica,
        options: &JoinOptions,
        snapshot: Option<&BackupSnapshot>,
    ) -> Result<PathBuf, ServerError> {
        replica.validate()?;
        let path = self.get_replica_directory(&replica.name);
        let is_secure = self.get_ca_path().is_some();
        let has_join_catalog = !options.join_catalog.is_empty();
        let config = Config {
            name: replica.name.clone(),
            data_directory: DATA_DIRECTORY.into(),
            genesis_file: GENESIS_FILE.into(),
            join_catalog_file: has_join_catalog.then(|| JOIN_CATALOG_FILE.into()),
            base_directory: PathBuf::new(),
            permit_file: options
                .is_region_initial_member
                .then(|| Path::new("../..").join(get_permit_path(&replica.name))),
            tokens_file: is_secure.then(|| TOKENS_FILE.into()),
            listen: replica.get_listen_config()?,
            peer_tls: is_secure.then(|| PeerTlsConfig {
                ca_file: CA_FILE.into(),
                certificate_file: CERTIFICATE_FILE.into(),
                private_key_file: PRIVATE_KEY_FILE.into(),
            }),
            client_tls: is_secure.then(|| ClientTlsConfig {
                certificate_file: CERTIFICATE_FILE.into(),
                private_key_file: PRIVATE_KEY_FILE.into(),
            }),
            limits: options.limits.clone(),
            settings: options.settings.clone(),
        };

        let (config_path, partial_path) = (path.join(CONFIG_FILE_NAME), path.join(PARTIAL_CONFIG_FILE));
        if partial_path.exists() && !config_path.exists() {
            std::fs::remove_dir_all(&path).map_err(|error| ServerError::from_file(&path, error))?;
        }
        files::create_empty_directory(&path)?;
        files::create_toml_file(&partial_path, &config)?;
        if is_secure {
            self.create_credentials(replica, &path)?;
        }
        create_genesis_file(&path.join(GENESIS_FILE), &self.genesis)?;
        if self.genesis.shard.is_some() {
            files::create_file(
                &path.join(SHARD_MEMBERS_FILE),
                files::read_bytes(&self.get_members_path())?,
                PUBLIC_MODE,
            )?;
        }
        if has_join_catalog {
            let contents = encode_join_catalog(&self.genesis, &options.join_catalog);
            files::create_file(&path.join(JOIN_CATALOG_FILE), contents, PUBLIC_MODE)?;
        }
        let file_system = files::open_data_directory(&path.join(DATA_DIRECTORY))?;
        let data_directory = initialize_data_directory(file_system, &self.genesis, &replica.name)?;
        if let Some(snapshot) = snapshot {
            restore_checkpoint(snapshot, &self.genesis, data_directory)?;
        }
        if options.is_region_initial_member {
            self.create_permit(replica)?;
        }
        // The configuration gets its name last, so that an incomplete directory cannot be served.
        std::fs::rename(&partial_path, &config_path).map_err(|error| ServerError::from_file(&config_path, error))?;
        files::sync_directory(&path)?;
        files::sync_directory(&self.path.join(REPLICAS_DIRECTORY))?;
        Ok(path)
    }

    /// Adds to `join_catalog` the changes and the removals that earlier commands have recorded here. The replica that has
    /// sent it may be cut off, and lack them.
    pub fn extend_join_catalog(&self, join_catalog: &[u8]) -> Result<Vec<u8>, ServerError> {
        let genesis_file = GenesisFile::load(&self.get_shard_path().join(GENESIS_FILE))?;
        // The caller replaces a missing or damaged file.
        let recorded =
            genesis_file.read_join_catalog(&self.get_shard_path().join(JOIN_CATALOG_FILE)).unwrap_or_default();
        Ok(merge_join_catalogs(&recorded, join_catalog)?)
    }

    /// Writes `join_catalog` into each replica directory that is still here, and next to them for the others. Returns
    /// the path of that copy. A replica that loses its data finds only the peers that its genesis or this file names.
    pub fn update_join_catalogs(&self, join_catalog: &[u8]) -> Result<PathBuf, ServerError> {
        let replica_paths = files::list_directory(&self.path.join(REPLICAS_DIRECTORY))?.into_iter();
        let is_of_shard = |path: &Path| {
            self.genesis.shard.is_none()
                || read_genesis(&path.join(GENESIS_FILE)).is_ok_and(|genesis| genesis.shard == self.genesis.shard)
        };
        let replica_paths = replica_paths.filter(|path| path.join(CONFIG_FILE_NAME).exists() && is_of_shard(path));
        for path in replica_paths.chain([self.get_shard_path()]) {
            files::replace_file(&path, JOIN_CATALOG_FILE, &encode_join_catalog(&self.genesis, join_catalog))?;
        }
        Ok(self.get_shard_path().join(JOIN_CATALOG_FILE))
    }

    /// Returns the permits that have not been consumed, ordered by replica name.
    pub fn list_permits(&self) -> Result<Vec<Permit>, ServerError> {
        let mut paths = files::list_directory(&self.path.join(PERMITS_DIRECTORY))?;
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "toml"));
        let mut permits =
            paths.iter().filter_map(|path| Permit::find(path).transpose()).collect::<Result<Vec<_>, _>>()?;
        permits
            .retain(|permit| self.genesis.shard.is_none() || permit.cluster_id == self.genesis.cluster_id.to_string());
        Ok(permits)
    }

    /// Returns `list_permits` without those of replicas that were removed before a later `replica add`.
    pub fn list_member_permits(&self) -> Result<Vec<Permit>, ServerError> {
        let (members, mut permits) = (self.load_members()?.replicas, self.list_permits()?);
        permits.retain(|permit| members.is_empty() || members.iter().any(|member| member.name == permit.name));
        Ok(permits)
    }

    /// Moves the permits of a region whose initial members were all removed before its start to its members among
    /// `initial_member_names`. An initial member deletes its permit when its region starts, so a region with a used
    /// permit gets no new one.
    pub fn transfer_permits(&self, member_names: &[&str], initial_member_names: &[String]) -> Result<(), ServerError> {
        let (mut successors, mut permits) = (self.load_members()?.replicas, self.list_permits()?);
        permits.retain(|permit| !member_names.contains(&permit.name.as_str()));
        successors.retain(|replica| {
            initial_member_names.contains(&replica.name)
                && permits.iter().filter(|permit| permit.region == replica.to_member().region).count()
                    >= INITIAL_MEMBERS_PER_REGION
        });
        for replica in successors.iter().filter(|replica| !self.path.join(get_permit_path(&replica.name)).exists()) {
            self.create_permit(replica)?;
        }
        permits.retain(|permit| successors.iter().any(|replica| replica.to_member().region == permit.region));
        permits.iter().try_for_each(Permit::remove_file)
    }

    fn create_permit(&self, replica: &TopologyReplica) -> Result<(), ServerError> {
        let (name, region, resp_address) =
            (replica.name.clone(), replica.to_member().region, replica.resp_address.clone());
        let (path, cluster_id) = (self.path.join(get_permit_path(&name)), self.genesis.cluster_id.to_string());
        let (permit, directory) =
            (Permit { path, cluster_id, name, region, resp_address }, self.path.join(PERMITS_DIRECTORY));
        std::fs::create_dir_all(&directory).map_err(|error| ServerError::from_file(&directory, error))?;
        // A repeated `replica add` writes the directory of a moved replica again.
        permit.remove_file()?;
        permit.create_file()?;
        [&directory, &self.path].into_iter().try_for_each(|path| files::sync_directory(path))
    }

    fn create_secrets(&self) -> Result<(), ServerError> {
        let authority = authority::create_authority(self.genesis.cluster_id)
            .map_err(ServerError::wrap_system("create the certificate authority"))?;
        files::create_empty_directory(&self.path.join(SECRETS_DIRECTORY))?;
        files::create_file(&self.path.join(CA_KEY_FILE), authority.private_key, SECRET_MODE)?;
        files::create_file(&self.path.join(CA_FILE), authority.certificate, PUBLIC_MODE)?;
        let mut tokens = Vec::new();
        for (name, rights) in list_initial_tokens() {
            let (entry, secret) = TokenEntry::generate(name, [(ALL_KEYSPACES.to_owned(), rights)].into());
            files::create_file(&self.get_token_path(name), format!("{}\n", secret.expose_secret()), SECRET_MODE)?;
            tokens.push(entry);
        }
        files::sync_directory(&self.path.join(SECRETS_DIRECTORY))?;
        files::create_toml_file(&self.path.join(TOKENS_FILE), &TokensFile { tokens })
    }

    fn issue_certificate(
        &self,
        replica: &TopologyReplica,
        members: &Topology,
    ) -> Result<authority::CertificateWithKey, ServerError> {
        let [ca_path, key_path] = [CA_FILE, CA_KEY_FILE].map(|name| self.path.join(name));
        let (certificate, private_key) = (files::read_text(&ca_path)?, files::read_text(&key_path)?);
        let mut hosts = replica.list_client_hosts()?.to_vec();
        hosts.extend(members.load_balancer_hosts.iter().map(String::as_str));
        authority::issue_certificate(&authority::CertificateWithKey { certificate, private_key }, &replica.name, &hosts)
            .map_err(|error| format!("cannot issue a certificate with {}: {error}", ca_path.display()))
            .map_err(|reason| ServerError::from_file(&key_path, reason))
    }

    fn create_certificate_files(&self, replica: &TopologyReplica, directory: &Path) -> Result<(), ServerError> {
        let identity = self.issue_certificate(replica, &self.load_members()?)?;
        files::create_file(&directory.join(CERTIFICATE_FILE), identity.certificate, PUBLIC_MODE)?;
        files::create_file(&directory.join(PRIVATE_KEY_FILE), identity.private_key, SECRET_MODE)
    }

    fn create_credentials(&self, replica: &TopologyReplica, replica_directory: &Path) -> Result<(), ServerError> {
        self.create_certificate_files(replica, replica_directory)?;
        for name in [CA_FILE, TOKENS_FILE] {
            files::create_file(&replica_directory.join(name), files::read_bytes(&self.path.join(name))?, PUBLIC_MODE)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rustls::client::verify_server_name;
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;

    use super::*;
    use crate::testing::TestDeployment;

    #[test]
    fn permits_are_transferred_once_and_only_if_no_initial_member_has_used_one() {
        for is_permit_used in [false, true] {
            let deployment = TestDeployment::create(false);
            let directory = &deployment.directory;
            let mut members = directory.load_members().unwrap();
            members.replicas.iter_mut().for_each(|replica| replica.name.insert_str(0, "new-"));
            directory.record_members(&members).unwrap();
            let names = Vec::from_iter(members.replicas.iter().map(|replica| replica.name.clone()));
            let transfer_permits = |initial_member_names: &[String]| {
                directory
                    .transfer_permits(&Vec::from_iter(names.iter().map(String::as_str)), initial_member_names)
                    .unwrap();
                Vec::from_iter(directory.list_permits().unwrap().into_iter().map(|permit| permit.name))
            };
            assert_eq!(transfer_permits(&[]), ["eu-0", "eu-1", "eu-2"]);
            if is_permit_used {
                directory.list_permits().unwrap()[0].remove_file().unwrap();
                assert_eq!(transfer_permits(&names), ["eu-1", "eu-2"]);
            } else {
                assert_eq!(transfer_permits(&names), names);
                directory.list_permits().unwrap().iter().for_each(|permit| permit.remove_file().unwrap());
                assert!(transfer_permits(&names).is_empty());
            }
        }
    }

    #[test]
    fn certificates_of_initial_added_and_moved_replicas_name_the_load_balancers() {
        let mut topology = TestDeployment::create(false).directory.load_members().unwrap();
        topology.load_balancer_hosts = vec!["first.invalid".to_owned()];
        let (root, moved) = (tempfile::tempdir().unwrap(), topology.replicas[1].clone());
        let added = TopologyReplica { name: "added".to_owned(), ..topology.replicas[2].clone() };
        let options = InitOptions { topology, is_secure: true, ..InitOptions::default() };
        let directory = initialize_cluster(root.path(), options).unwrap();
        let change = Topology {
            load_balancer_hosts: vec!["192.0.2.1".to_owned()],
            replicas: vec![added.clone()],
            ..Topology::default()
        };
        directory.record_members(&directory.plan_members(&["eu-0", "eu-1"], &[], &change).unwrap()).unwrap();
        for (path, expected) in [
            (directory.get_replica_directory("eu-0"), [true, false]),
            (directory.create_replica_directory(&added, &JoinOptions::default()).unwrap(), [true, true]),
            (directory.reissue_certificate(&moved).unwrap().unwrap(), [true, true]),
        ] {
            let certificate = CertificateDer::from_pem_file(path.join(CERTIFICATE_FILE)).unwrap();
            let is_valid_for =
                |host: &str| verify_server_name(&(&certificate).try_into().unwrap(), &host.try_into().unwrap()).is_ok();
            assert_eq!(["first.invalid", "192.0.2.1"].map(is_valid_for), expected, "{path:?}");
        }
    }
}
