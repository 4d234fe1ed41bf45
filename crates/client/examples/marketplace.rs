//! Sells an item into and out of a match. An item's record holds the key of its owner's wallet.

use leasehold_client::{Client, Delegation, Result, Transaction};

#[tokio::main]
async fn main() -> Result<()> {
    let profile = std::env::var("LEASEHOLD_PROFILE").expect("LEASEHOLD_PROFILE names a profile");
    let client = Client::from_file(profile)?;
    let stock = Transaction::new().put("item/sword", "wallet/ann").add("wallet/bob", 30);
    let name = format!("duel/{}", client.write(stock).await?);
    let game = client.delegate(&name).keys([&name]).await?;
    trade_sword(&client, &game).await?;
    game.finish(Transaction::new()).await.map(drop)
}

/// Returns the sale, which fails if `seller` no longer owns the item, for example after losing it in
/// a match. The seller's wallet may be in a match: the ledger holds its credit until that ends.
pub fn create_sale(item: &str, seller: &str, buyer: &str, price: u64) -> Transaction {
    Transaction::new().expect_value(item, seller).put(item, buyer).credit(buyer, seller, price)
}

pub async fn trade_sword(client: &Client, game: &Delegation) -> Result<()> {
    // Bob pays once and gets the sword into his running match, in one transaction.
    let purchase = create_sale("item/sword", "wallet/ann", "wallet/bob", 30);
    game.add_keys(["item/sword"]).transaction(purchase).await?;
    // He sells it again as soon as it has left the match.
    game.release_keys(["item/sword"]).await?;
    client.write(create_sale("item/sword", "wallet/bob", "wallet/ann", 20)).await.map(drop)
}
