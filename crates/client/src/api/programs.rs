//! Programs: WebAssembly modules that run on the executor.

use bytes::Bytes;
use leasehold_protocol::{Answer, Body, ProgramHash, ProgramInfo, Query, check_module_size};

use crate::{Client, Error, ReadOptions, Result};

impl Client {
    /// Stores a module on the ledger for this principal's delegations, and returns its name.
    /// Repeating it changes nothing.
    pub async fn deploy_program(&self, module: &[u8]) -> Result<ProgramHash> {
        check_module_size(module.len())?;
        self.submit_for_one(Body::DeployProgram(Bytes::copy_from_slice(module))).await?;
        Ok(ProgramHash::compute(module))
    }

    /// Fails while a delegation that names the program is active or resumable.
    pub async fn remove_program(&self, hash: ProgramHash) -> Result<()> {
        self.submit_for_one(Body::RemoveProgram(hash)).await
    }

    /// Returns the programs that this principal has deployed.
    pub async fn list_programs(&self) -> Result<Vec<ProgramInfo>> {
        let query = Query::Programs(self.get_own_principal().await?.id);
        match self.query(query, ReadOptions::default()).await? {
            (_, Answer::Programs(programs)) => Ok(programs),
            _ => Err(Error::unexpected_response()),
        }
    }
}
