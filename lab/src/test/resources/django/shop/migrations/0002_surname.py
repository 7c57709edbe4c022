from django.db import migrations, models


def split(apps, _):
    for customer in apps.get_model("shop", "Customer").objects.order_by("id"):
        customer.name, customer.surname = customer.name.split()
        customer.save()


class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial")]
    operations = [
        migrations.AddField("Customer", "surname", models.CharField(max_length=40, default=""), preserve_default=False),
        migrations.RunPython(split),
        migrations.RenameField("Customer", "name", "given_name"),
    ]
