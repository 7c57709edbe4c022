-- For move_deploy_steps.sql. A record is all that a store needs in order to take a deploy in.

-- The deploys that this store has taken in. In the old store a row with no record says that the deploy never will be.
CREATE TABLE ${move}.deploys (id uuid PRIMARY KEY, follows integer, record text);

-- In the new store: the deploy that the old one may have taken. Until this row goes, the store is shut.
CREATE TABLE ${move}.offered_deploy (only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row), id uuid NOT NULL, record text);
