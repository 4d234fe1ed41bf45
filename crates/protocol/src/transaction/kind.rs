//! The kinds of transactions, for scheduling and for display.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionKind {
    Write,
    Delegate,
    AddKeys,
    Extend,
    Revoke,
    Resume,
    Close,
    CloseSlots,
    Register,
    Commit,
    Reassign,
    Reconfigure,
    Expire,
    Administer,
    Cordon,
    SetQuota,
    FinalizeUpgrade,
    PublishModel,
    ReportUnreachable,
    RetireNames,
    DeployProgram,
    RemoveProgram,
    ReplaceProgram,
    WithdrawRevoke,
    DeclineRecoveries,
    ResetSlot,
}

impl TransactionKind {
    /// Returns the name in the HTTP API.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Write => "write",
            Self::Delegate => "delegate",
            Self::AddKeys => "add_keys",
            Self::Extend => "extend",
            Self::Revoke => "revoke",
            Self::WithdrawRevoke => "withdraw_revoke",
            Self::Resume => "resume",
            Self::Close => "close",
            Self::CloseSlots => "close_slots",
            Self::ResetSlot => "reset_slot",
            Self::Register => "register",
            Self::Commit => "commit",
            Self::Reassign => "reassign",
            Self::Reconfigure => "reconfigure",
            Self::Expire => "expire",
            Self::Administer => "administer",
            Self::Cordon => "cordon",
            Self::PublishModel => "publish_model",
            Self::FinalizeUpgrade => "finalize_upgrade",
            Self::SetQuota => "set_quota",
            Self::ReportUnreachable => "report_unreachable",
            Self::RetireNames => "retire_names",
            Self::DeployProgram => "deploy_program",
            Self::RemoveProgram => "remove_program",
            Self::ReplaceProgram => "replace_program",
            Self::DeclineRecoveries => "decline_recoveries",
        }
    }
}
